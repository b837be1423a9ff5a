# The Helm chart

No container engine or cluster was at hand. So `acceptance/src/test/helm` plays the kubelet: it renders the chart, and gives each pod a network namespace, a new address at each start, its volumes, its user and its probes.
With one partition it replaced all six pods while a client made 1,539 sales, each read back exactly. It cannot show that the API server takes the manifests, how pods are placed, how soon DNS follows, or that the image builds.

| question | tried or weighed | chosen |
| --- | --- | --- |
| What keeps a rolling update from stopping a node while the last is not yet a standby? | A startup probe that waits until the cluster can fail over. With one node of three gone for good, a restarted node would never pass it. | A `preStop` hook that waits for that, for two minutes at most. |
| How does a node learn its zone? | A StatefulSet for each zone. Those would all roll at once. An init container that asks the API server needs rights to read nodes. | The pod's own label, which newer Kubernetes releases copy from the machine. Without it the nodes have no zones. |
| Who tells the coordinators that they are new? | A hook at installation. Tools that only render a chart run that again at every sync, and three empty coordinators could then found a second ensemble. | The operator, with one command. |
| Which partition does a pod take? | Its ordinal would put a whole group in one zone for some counts. | The cluster's own choice, which spreads by zone. So lowering the count of a partitioned cluster removes arbitrary nodes, and the manual warns of it. |

## What the rehearsal found

It passed on two slow cores, and failed on a quiet machine: all six coordinators of two runs ended with "Address already in use". A coordinator that finds the file `new` starts again in its own process. With TLS, ZooKeeper's listener closes on another thread, after the shutdown has returned. The coordinator now waits until its ports are free.
We first guessed that a JVM had cached a name that did not yet exist, since the nodes' logs showed only that they waited. The coordinators' last lines had the cause. Kubernetes would have restarted the pods, and so hidden it.
