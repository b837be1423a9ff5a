# Where the time goes at full size

## The questions that one machine leaves

One machine holds 38M listings, and 16 partitions saturate its cores. The one run at 400M (`runs/four-hundred-million.md`) traced nothing:
an ask took under 1 ms and a search 41, and we guessed at the rest. Before the executor and the partitions are redesigned, we want to know, at 400M:

1. How far are the load, an acknowledgement and a real page from what the machines could do?
2. In a round and in a search, when have half, 90% and all of the partitions answered?
3. Until then, are the machines computing, sending, on disk or waiting?
4. Are the last ones last because of their machine, their work, or a queue?

The smallest cluster that holds 400M with a standby for each partition has 24 partitions and two rows: 54 machines of 8 cores with the drivers.
