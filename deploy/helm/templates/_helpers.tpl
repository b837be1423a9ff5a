{{/* A pod's name adds up to 23 characters, and must fit in a label of 63. */}}
{{- define "tessera.name" -}}
{{ contains "tessera" .Release.Name | ternary .Release.Name (printf "%s-tessera" .Release.Name) | trunc 40 | trimSuffix "-" }}
{{- end }}

{{- define "tessera.domain" -}}
{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{- define "tessera.ensemble" -}}
{{- $name := printf "%s-coordinator" (include "tessera.name" .) -}}
{{- range $i := until 3 }}{{ if $i }},{{ end }}{{ $name }}-{{ $i }}.{{ $name }}.{{ include "tessera.domain" $ }}:7500{{ end -}}
{{- end }}

{{/* It takes the root and a component, as a list. */}}
{{- define "tessera.labels" -}}
app.kubernetes.io/name: tessera
app.kubernetes.io/instance: {{ (first .).Release.Name }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "tessera.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
volumes:
  - name: secrets
    secret: {secretName: {{ .Values.secretName | quote }}, defaultMode: 0440}
  - name: tmp
    emptyDir: {}
{{- end }}

{{- define "tessera.container" -}}
image: "{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
imagePullPolicy: {{ .Values.image.pullPolicy }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
volumeMounts:
  - {name: secrets, mountPath: /run/tessera, readOnly: true}
  - {name: tmp, mountPath: /tmp}
{{- end }}

{{/* It takes the root, a component and its values. No two of its pods share a machine. */}}
{{- define "tessera.placement" -}}
nodeSelector: {{ toJson (last .).nodeSelector }}
tolerations: {{ toJson (last .).tolerations }}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels: {{- include "tessera.labels" (initial .) | nindent 12 }}
topologySpreadConstraints:
  - topologyKey: topology.kubernetes.io/zone
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "tessera.labels" (initial .) | nindent 8 }}
{{- end }}

{{- define "tessera.claim" -}}
- metadata: {name: data}
  spec:
    accessModes: [ReadWriteOnce]
    {{- with .storageClass }}
    storageClassName: {{ quote . }}
    {{- end }}
    resources:
      requests: {storage: {{ .storage }}}
{{- end }}

{{/* It takes the root and a component: the names of its pods, and its disruption budget. */}}
{{- define "tessera.companions" -}}
{{- $name := printf "%s-%s" (include "tessera.name" (first .)) (last .) -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- include "tessera.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # They must find each other in order to become ready.
  publishNotReadyAddresses: true
  selector: {{- include "tessera.labels" . | nindent 4 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- include "tessera.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "tessera.labels" . | nindent 6 }}
{{- end }}
