# Many German compounds were not found by their parts

**Found by** the tester who played a new user, a model.

**How it showed.** `leder` missed "Damenlederjacke", `jacke` "Herbstjacke", and `tisch` "couchtisch" in small letters.

**Causes.** Only what lay before and after one cut was stored. Adjectives in -isch were told by their small first letter. The patterns lacked `sh`, `bst` and most vowels.

**Fix.** What lies between any two cuts is stored. Adjectives are told by the letters before their ending. The patterns are wider. It changes stored words, so it is part of analysis 3. A cluster with analysis 2 has the bug until it is re-indexed.

**Vowels.** At first a cut before a vowel needed a listed start, so `ecke` missed "Kaminecke". It is also made where the letters before it can really end a word, which "Wolld" and "Handyh" cannot,
and what follows is no mere ending. The measure was the 13,027 words of Shopify's German taxonomy, of which 359 end in another of them that starts with a vowel. Found: 310 before, 357 after.
Pairs of a vowel word and a word that it finds rose from 2,047 to 2,370. By a model's reading of a sample, over half of the new ones are chance, such as `ösen` for "Butterdosen". Stored words rose by 31%.
Leaving out what lies between two such cuts spared 55 pairs. No rule of spelling tells "Wald-ecke" from "Kuschel-decke", so the rest needs a dictionary.

**Not taken.** A cut before every vowel makes `ecke` find "Bettdecke" and `alter` every "Halter". Cutting the folded word makes `tür` find "Tastatur", so umlauts are kept for this step.

**Tests.** The German rows of `spellings-3.txt`.

**Cost.** More stems for each long word, and more parts found by chance. Not measured.
