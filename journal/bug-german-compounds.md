# Many German compounds were not found by their parts

Partly fixed: a part that starts with a vowel is found only if its start is on a list, or it follows certain letters. The manual's limits say so.

**Found by** the tester who played a new user, a model.

**How it showed.** `leder` missed "Damenlederjacke", `jacke` "Herbstjacke", and `tisch` "couchtisch" in small letters.

**Causes.** Only what lay before and after one cut was stored. Adjectives in -isch were told by their small first letter. The patterns lacked `sh`, `bst` and most vowels.

**Fix.** What lies between any two cuts is stored. Adjectives are told by the letters before their ending. The patterns are wider. It changes stored words, so it is part of analysis 3. A cluster with analysis 2 has the bug until it is re-indexed.

**Not taken.** A cut before every vowel makes `ecke` find "Bettdecke" and `alter` every "Halter". Cutting the folded word makes `tür` find "Tastatur", so umlauts are kept for this step.

**Tests.** The German rows of `spellings-3.txt`.

**Cost.** More stems for each long word, and more parts found by chance. Not measured.
