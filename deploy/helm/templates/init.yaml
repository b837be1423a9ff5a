{{- if .Release.IsInstall }}
{{- $name := printf "%s-init" (include "tessera.name" .) }}
{{- $labels := include "tessera.labels" (list . "init") }}
{{- with .Values.schema }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
data:
  schema.json: {{ kindIs "string" . | ternary . (toJson .) | quote }}
---
{{- end }}
# It is no hook, since the coordinators wait for their operator, and the installation would wait with them.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      restartPolicy: Never
      nodeSelector: {{ toJson .Values.coordinators.nodeSelector }}
      tolerations: {{ toJson .Values.coordinators.tolerations }}
      {{- include "tessera.pod" . | nindent 6 }}
        {{- if .Values.schema }}
        - name: schema
          configMap: {name: {{ $name }}}
        {{- end }}
      containers:
        - name: init
          {{- include "tessera.container" . | nindent 10 }}
            {{- if .Values.schema }}
            - {name: schema, mountPath: /run/schema, readOnly: true}
            {{- end }}
          command: [/opt/tessera/bin/tessera]
          args:
            - init
            - --coordinators={{ include "tessera.ensemble" . }}
            - --secrets=/run/tessera/secrets
            - --partitions={{ .Values.partitions }}
            - --timeout=1h
            {{- if .Values.schema }}
            - --schema=/run/schema/schema.json
            {{- end }}
            {{- range .Values.initOptions }}
            - {{ quote . }}
            {{- end }}
          resources: {{ toJson .Values.coordinators.resources }}
{{- end }}
