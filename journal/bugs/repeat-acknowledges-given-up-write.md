# A repeated batch got a sound token for listings that were given up

**Found by** the model tester of the operator's tools, in 2 runs of 2.

**How it showed.** A segment was lost on every node and given up with `recover --give-up`. A client repeated, under its key, a batch whose listings had been in it. It got 200 and a token that every node honoured, and a get with that token answered 404.

**Cause.** A salvage keeps the keys, and begins a history of one epoch. A repeat's token is made anew from its seq, and a seq before the first epoch counted as that epoch's.

**Fix.** Such a seq gets a token of no epoch, which is answered with `write_lost`, as the first answer's is. The repeat is not refused, since a refusal says that nothing was applied, and an `add` that survived would be sent again. Dropping the keys would do the same.

**Test.** `SalvageTest.aRepeatOfAnEarlierBatchGetsNoTokenThatVouchesForIt` failed before.

**Cost.** The token is refused even if that batch lost nothing, as every earlier token is. To put lost listings back, a feed needs new keys.
