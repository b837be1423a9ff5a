# A company's certificates stopped the relay, and kept a cluster from being followed

**Found by** a model testing the guards of 0.6.0, on real processes.

**How it showed.** With `--tls-cert` from a private authority, every search of the old cluster failed after a move, and `/health/ready` stayed 200. `init --follow` failed against such a source, and named a `--ca` that it lacks.

**Cause.** Both reach HTTP ports, and trusted the secrets' authority, which had not signed what those showed. Readiness asked only whether the heir's primary answered on the peer port.

**Fix.** A listener shows a certificate of the secrets' authority to whoever asks for the server name `node.tessera.invalid`, and both now ask for it. The JDK's client replaces the name with the URL's host unless that is an IP address, so they look the host up first.
A node that must pass its reads on probes that very way whenever its readiness is asked, and is not ready while no node answers. That holds in an upgrade too.

| option, weighed on paper | why not |
| --- | --- |
| An option that names the company's authority | Every cluster that lacks it would still break, and only after the move. |
| Send the certificates over the peer link | Each node's would have to reach every old node, and again at each renewal. |
| Count failed reads for readiness | A node that has left the rotation gets none, and so could never return. |

**Tests.** Two of `PassedReadsTest`, and one more step of `SecretsTest`.

**What is left.** A node of 0.6.0 knows no such name. In an upgrade with partitions under a private authority, an upgraded node cannot pass reads to it, and now leaves the rotation for that time.

**Cost.** One more key pair at a node's start and each day.
