{{- $name := printf "%s-coordinator" (include "tessera.name" .) }}
{{- $labels := include "tessera.labels" (list . "coordinator") }}
{{ include "tessera.companions" (list . "coordinator") }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ $name }}
  replicas: 3
  podManagementPolicy: Parallel
  # A member listens a moment before it has joined the others.
  minReadySeconds: 10
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  volumeClaimTemplates: {{- include "tessera.claim" .Values.coordinators | nindent 4 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "tessera.placement" (list . "coordinator" .Values.coordinators) | nindent 6 }}
      {{- include "tessera.pod" . | nindent 6 }}
      containers:
        - name: coordinator
          {{- include "tessera.container" . | nindent 10 }}
            - {name: data, mountPath: /var/lib/tessera}
          command: [bash, -c, 'exec /opt/tessera/bin/tessera "$@" --id=$((${POD##*-} + 1))', bash]
          args:
            - coordinator
            - --ensemble={{ include "tessera.ensemble" . }}
            - --data=/var/lib/tessera/coordinator
            - --secrets=/run/tessera/secrets
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports:
            - {name: client, containerPort: 7500}
            - {name: quorum, containerPort: 7501}
            - {name: election, containerPort: 7502}
          readinessProbe:
            tcpSocket: {port: client}
            periodSeconds: 5
          resources: {{ toJson .Values.coordinators.resources }}
