# The dashboard

It must show lag, merges and pins to someone who has just started the demo, on a machine with no Prometheus and perhaps no internet. These
choices are reasoned, and not measured.

| question | choice | instead of |
| --- | --- | --- |
| Where do rates come from? | The page takes differences between scrapes of `/metrics`. | A history kept in the node: a second set of counters that could disagree with the alerts. The price is that the charts start empty, and show one node. |
| How is it built? | Eight plain modules, with no build step. | A framework, which would put npm in the product's build for some 400 lines. |
| How does listing text stay text? | Strings become text nodes, and the content security policy requires trusted types, so assigning markup throws. | Escaping, which has to be remembered at each use. |
| How does it get a key? | Its files are public and hold no data. It asks for a key, and keeps it for the tab. | A cookie, which browsers send by themselves, and which would need a defence against other sites. |
| How often does it ask for the tree? | Each second, or every 20 ms for each node if that is longer. | Each second always. That request makes work for every node. |

## What looking at it found

It was watched in Chromium on the primary of eight nodes, under about 4,000 searches and 9,000 updates a second and a slow export, at 1,280 and 400 pixels,
light and dark. It logged no error and asked no other host for anything. Two faults had passed its browser test. The list of orders lacked `popularity`,
because the page looked for a type called `float`. And `JSON.parse` showed 17.50 as 17.5, and would have rounded a large integer, in a product that promises to keep
digits. The test now checks the order and the price.
