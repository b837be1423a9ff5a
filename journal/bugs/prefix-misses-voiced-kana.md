# With `prefix`, a start missed kana with a voicing mark, and a number after its group

**Found by** the tester of the clients, a model. `ﾊﾞｯｸ` missed `ﾊﾞｯｸﾞ`, though the manual says that the last letter may lack its marks, and `1.299,` missed "1.299,50".

**Causes.** Only Korean had continuations, and a voiced kana is another character. A half-typed number was known only if it ended in a digit.

**Fix.** The last kana also stands for its voiced forms, and a whole group may have a point or a comma after it. No stored word changes.

**Tests.** Three rows of `spellings-3.txt` failed before. **Cost.** Up to two more look-ups.

**No bug.** `6,7` misses "6,7,8". It is the number 6.7, and by the manual that list is three words, none of which starts so.
