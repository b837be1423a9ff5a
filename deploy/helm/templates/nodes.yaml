{{- $service := include "tessera.name" . }}
{{- $name := printf "%s-node" $service }}
{{- $domain := include "tessera.domain" . }}
{{- $labels := include "tessera.labels" (list . "node") }}
{{- $partitions := int .Values.partitions }}
{{ include "tessera.companions" (list . "node") }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $service }}
  labels: {{- $labels | nindent 4 }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: https, port: 7400, targetPort: https}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ $name }}
  replicas: {{ add (mul $partitions .Values.nodes.perPartition) (gt $partitions 1 | ternary (gt (int .Values.nodes.perPartition) 4 | ternary 4 3) 0) }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  volumeClaimTemplates: {{- include "tessera.claim" .Values.nodes | nindent 4 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      terminationGracePeriodSeconds: {{ add .Values.nodes.stopWaitSeconds 45 }}
      {{- include "tessera.placement" (list . "node" .Values.nodes) | nindent 6 }}
      {{- include "tessera.pod" . | nindent 6 }}
      containers:
        - name: node
          {{- include "tessera.container" . | nindent 10 }}
            - {name: data, mountPath: /var/lib/tessera}
          command: [bash, -c, 'exec /opt/tessera/bin/tessera "$@" ${ZONE:+"--zone=$ZONE"}', bash]
          args:
            - node
            - --name=$(POD)
            - --data=/var/lib/tessera/node
            - --coordinators={{ include "tessera.ensemble" . }}
            - --secrets=/run/tessera/secrets
            - --http=0.0.0.0:7400
            - --peer=0.0.0.0:7401
            - --advertise=$(POD).{{ $name }}.{{ $domain }}
            - --tls-name={{ $service }},{{ $service }}.{{ .Release.Namespace }},{{ $service }}.{{ .Release.Namespace }}.svc,{{ $service }}.{{ $domain }}
            - --drain-delay=5s
            {{- range .Values.nodes.options }}
            - {{ quote . }}
            {{- end }}
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            # It is empty unless Kubernetes copies this label from the machine to the pod.
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            - {name: TESSERA_JAVA_OPTS, value: {{ quote .Values.nodes.javaOptions }}}
          ports:
            - {name: https, containerPort: 7400}
            - {name: peer, containerPort: 7401}
          # A large index takes minutes to open.
          startupProbe:
            httpGet: {path: /health/live, port: https, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 5
            failureThreshold: 360
          livenessProbe:
            httpGet: {path: /health/live, port: https, scheme: HTTPS}
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /health/ready, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 2
          lifecycle:
            # The last node to restart may be ready, and not yet a standby.
            preStop:
              exec:
                command:
                  - env
                  - TESSERA_JAVA_OPTS=
                  - /opt/tessera/bin/tessera
                  - status
                  - --to=localhost:7400
                  - --secrets=/run/tessera/secrets
                  - --wait={{ .Values.nodes.stopWaitSeconds }}s
          resources: {{ toJson .Values.nodes.resources }}
