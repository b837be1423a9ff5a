# Names and signs that touch Japanese, Chinese or Korean were missed

**Found by** the tester who played a new user, a model.

**How it showed.** `iphone` missed 新品iPhone13ケース and ｉＰｈｏｎｅ１３. `s24+` missed "S24+ケース", and `c#` "C#入門".

**Causes.** `ModelNames` read the unfolded text, ran on through any letter, and gave up on what was not ASCII. Any one sign between two pieces was taken for a link, as in Black+Decker.

**Fix.** Names are read from text that is folded but for its case, with unspaced scripts as spaces. Only a plus before a spaced word links, and a listing has both readings of it. It changes stored words, so it is part of analysis 3. A cluster with analysis 2 has the bug until it is re-indexed.

**Tests.** The rows on names and signs in `spellings-3.txt`.

**Cost.** `PS5+手柄` asks for the plus, as `ps5+ 手柄` does. Speed was not measured.
