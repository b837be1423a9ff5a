# An upgrade of the chart that sets only the image's tag stops most nodes

**Open. Found by** a model that reviewed 0.6.0, by rendering the chart. Nothing ran on Kubernetes.

**How it shows.** Installed with `partitions=4`, the chart has 15 nodes. Upgraded with only `image.tag`, it has 3.

**Cause.** Helm drops the earlier values when it is given any, and the chart works the number of nodes out each time.

**A fix to try.** Take the number of partitions from what is installed, or refuse an upgrade that does not state it. The same review found that a rollout may stop a node or a coordinator while another is down.

**Test.** `known-issues/run chart-upgrade-stops-nodes` is expected to fail, and its control passes.
