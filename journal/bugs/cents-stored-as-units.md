# `99¢` was imported as 99

**Found by** a model that tested imports.

**Cause.** Unicode counts `¢` among the signs of currencies, so it was dropped like `$`.

**Fix.** It is a minor unit, like `GBp`, and such a price is rejected.

**Test.** `MisreadingsTest.aPriceWhoseLettersOrMarksMayMeanSomethingElseIsRejected`.

**Cost.** A column in cents has to be converted first.
