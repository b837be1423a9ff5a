# A minus sign ruled out listings that lack the word

**Found by.** A model that tested 0.4.0 against its manual.

**How it showed.** `cable -usb-c` lost a USB-A cable rated to 80 °C, and `sofa -sand` every sofa with "Versand".

**Cause.** A minus sign negated `words`, whose spare hits became losses. `exclude` and `$not` did the same.

**Fix.** `-word` is `-"word"`. Under `exclude` and `$not`, `words` takes no guess.

**Test.** `GuessesTest` has the case under `filter`, `exclude`, `$not`, `if`, `delete_where`, quotes and a minus sign. `PhrasePropertiesTest` has random ones.

**Cost.** A minus sign now reads the text of each listing that is indexed by its word. It no longer rules out stems. See [guesses](../guesses.md).
