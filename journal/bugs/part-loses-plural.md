# The part of a compound lost its plural in s

**Found by.** A model that tested 0.4.0 against its manual.

**How it showed.** `kamera` missed "Digitalkameras", and `sofas` "Ecksofa". So too after p and r: "Gaminglaptops", "Strickpullover".

**Cause.** A part is stored only as a stem, and the German stemmer keeps that s. Whole words meet through English plurals, which parts never got.

**Fix.** A German query also asks for the stems of its word's English plural or singular (`Stems.ofOtherNumber`), from the rise of the formats on.
Storing the parts' singulars would have needed a re-index. These stems are guesses, so `diver` deletes no "diverse".

**Test.** `ComposedWordsTest`, under analyses 2 to 4, before and after the rise, with one partition and three.

**Cost.** Most words get no further stem, and the others one or two. A cursor for such a word is refused across the rise.

**What failed.** Any s would make `maus` find "Mauer" and `blu` "Bluse". So the singular must be long enough for a part, and no single syllable in au, ai, ei or eu.
The words of Shopify's German categories then showed that `trays` found "Training" through "traies", and `tür` "Signaturstempel". Both are mended. Chance remains: `tier` finds "Bustiers", as it does "Bustier".
