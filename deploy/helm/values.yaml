image:
  repository: tessera
  # Default: the chart's appVersion.
  tag: ""
  pullPolicy: IfNotPresent
  pullSecrets: []

# A Secret whose key `secrets` is the file that `tessera secrets create` makes.
secretName: tessera-secrets
clusterDomain: cluster.local

# These two are used once, when the cluster is created. `--set-file schema=FILE` gives a schema.
partitions: 1
schema: ""
# Further options of `tessera init`, such as --max-lag=2s.
initOptions: []

nodes:
  # With several partitions, three more nodes form the primary's group, or four if this is over four.
  perPartition: 3
  # Further options of `tessera node`, such as --tls-name=search.example.
  options: []
  javaOptions: ""
  storage: 100Gi
  storageClass: ""
  # The heap takes a quarter of the memory's limit, and the index most of the rest.
  resources:
    requests: {cpu: "4", memory: 16Gi}
    limits: {memory: 16Gi}
  # How long a node that is told to stop waits for the cluster to be able to spare it.
  stopWaitSeconds: 120
  nodeSelector: {}
  tolerations: []

coordinators:
  storage: 1Gi
  storageClass: ""
  resources:
    requests: {cpu: 250m, memory: 512Mi}
    limits: {memory: 512Mi}
  nodeSelector: {}
  tolerations: []

service:
  type: ClusterIP
  annotations: {}
