# Keeping dead nodes in view

The registry is a list of ZooKeeper sessions, so a dead or paused node left `/v1/cluster` after 15 s, and the dashboard of a four-node cluster showed a green
"3 of 3". The choices below are reasoned; only the faults were measured.

| question | choice | instead of |
| --- | --- | --- |
| Who remembers a node? | A lasting znode for each, beside the registry. | Each node's memory: a rolling restart forgets, and nodes disagree. The log: the list matters most when there is no primary to write it. A lasting registry: the tree and takeovers rely on the dead leaving it. |
| When was it last heard? | The node rewrites its znode every 5 s, at ten writes a second for the whole cluster at most, and the ensemble's clock dates it. | The asking node's last message from it, which for most pairs in a tree is the last time that somebody asked. |
| When is the list read? | Only for `/v1/cluster`, and only the entries of nodes that did not answer. | With each poll of the registry. Reading 1,000 entries on 1,000 nodes is already what makes a full restart slow. |
| Does a clean stop remove a node? | No. | Removing it, which would hide the node that a deployment stopped and never started. |
| Is each coordinator up? | ZooKeeper's `srvr`. | A session with each, which is two writes to the ensemble. Clients ask for `/v1/cluster` most often during a takeover, when the ensemble has better things to do. |
| Who exports the cluster's metrics? | The primary, from the survey that the previous scrape started. | Every node, which is quadratic. A scrape that waits, which a paused node would delay by 0.4 s. |

A node of a release that writes no such znode still vanishes when its session ends.

## The page's own faults

| fault | cause |
| --- | --- |
| It stayed green for 10 s after its node was paused. | Polls shared the search box's timeout. They now have 3 s. |
| An idle node showed "Snapshot 2, replaced 6 s ago", while 2 was the newest. | `RECLAIM` is itself a record, so one state before it is always kept. It holds no bytes and has the newest seq, and is no longer listed. |
| A key with a curly quote locked the tab. | `fetch` throws on such a header, so no 401 came to bring the form back. |
| Focus and clicks were lost each second. | Elements were replaced. They are now changed in place. |
