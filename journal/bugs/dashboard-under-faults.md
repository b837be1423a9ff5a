# The dashboard misled just when a partition was down

**Found by** a model that used 0.5.0's dashboard and demo as a new user would.

| what happened | cause | mend |
| --- | --- | --- |
| "No answer from this node", of a node that answered | Describing a cluster without a partition takes 2.5 s, and the page gave every request 3. | The description has 10 s, and runs beside the polls. Had it only got longer, a paused node would have looked well for that long. |
| A key with `--rate 3` locked the tab. | A poll makes five requests, and one 429 failed them all. | Each request is repeated after a random pause. |
| Missing nodes vanished once the coordinators were lost too. | A silent group's nodes came from the coordinators at each survey. | Their last word is kept. A node that was not asked in between still lacks it. |
| The demo deleted its data after two minutes without a partition. | Its writes had that much patience. | They wait until Ctrl-C. No test waits so long. |

The messages, the amber badge's contrast, a long brand on a phone and the form that could not be closed were mended too.
