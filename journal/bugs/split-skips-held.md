# `import --split` left the values of held patches whole

**Found by** a model that tested the clients. With `--map cats=tags --split tags=,` a held patch's "gift,sale" was renamed and not split. The listing got it as one tag when its put came.

**Cause.** Held values lie in a row's versions, which were taken out before its values were split and typed. An earlier fix had made only the names follow.

**Fix.** With `--map` or `--split`, held values go through the same conversion as a listing's own. So a text that is mapped to a number is typed too, where its row was rejected.

A tester of the fix found that `--null` and blank numbers still passed them by. Those now hold a removal of the field.

**Test.** Four of the first five cases of `HeldValuesTest` failed before.

**Not mended.** A held `{"$oid": …}` that is mapped to a keyword was rejected, and a held member named `tessera:x` did not follow its `--map`. Each was seen once.

**Cost.** None for an import without those options.
