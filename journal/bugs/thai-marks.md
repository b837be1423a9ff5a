# Tone marks were dropped

**Found by** the tester who played a new user, a model.

**How it showed.** `ขาว` (white) found `ข้าว` (rice). `ผ้าม่าน` missed `ผ้า ม่าน`, since a word of three characters had two once folded.

**Cause.** ICU's folding takes them for accents, and only kana were spared.

**Fix.** Thai, Lao, Khmer and Burmese are spared too. It changes stored words, so it is part of analysis 3. A cluster with analysis 2 has the bug until it is re-indexed.

**Tests.** Rows of `spellings-3.txt` for all four scripts.

**Cost.** A query that leaves a mark out, or has the wrong one, misses the word.
