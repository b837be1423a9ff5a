# A page was not in order of its scores

`score-order`. **Found by** a model that tried the product as a marketplace would.

**How it showed.** For `finished light wall sconce`, a sold-out listing with the words only in its description scored -38, and came before a sconce that scored 148.

**Cause.** A rule of [an earlier fix](joined-words-lose-hits.md): if the window had a listing that needed a guess, all exact matches came first. It was meant to keep "Bunk bed" behind a description with "bunkbed".
But it overruled boosts, and one listing changed the order of all the others.

**Fix.** The rule is gone, with the two bits that partitions sent for it and the look-ups that set them. A guess costs what a typo does: half a word of `words`, and that word's share of
`whole_word`, `exact_form`, `adjacent` and `title_share`. So of two listings with the words in the same field, the exact one wins, and a guess in a good title may pass an exact description.

| the preset on the 320 labelled queries of WANDS | nDCG@10, default schema | designed schema | first pages whose scores rise |
| --- | --- | --- | --- |
| Two blocks | 0.7480 | 0.7514 | 3 and 2 |
| **By score alone** | 0.7510 | 0.7524 | none |

No page is empty either way, and the recall of known products on Amazon-Google is the same.

**Other ways for a score to rise.** None was found. The window is sorted by the very sum that the answer shows, with typos, given-up words, synonyms, `candidates` and `also` all inside it, and the gatherer of partitions sorts in the same code.
`distinct` only leaves hits out. A cursor holds a score, so a later page goes on below it. Pinned hits and those beyond the window have no score, which the manual now says.
So a listing that a boost has sunk still precedes those beyond the window.

**Tests.** All 12 cases of `ScoreOrderTest` failed before, and run with one partition and three. `NoHitIsLostTest` asserted the old rule. It now asserts that a split word is worth less than the word itself in the same field.
