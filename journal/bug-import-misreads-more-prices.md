# Three more prices are misread

**Open. No fix has been tried.**

**Found by** the last model tester of the fixes, in 2 runs of 2. `1999 GBp` beside `19.99 GBP` was stored as 1999, `Rs-500` as -500 and `Rs .50` as 0.5, with exit status 0.

**Cause.** `Numeral.parse` puts a code in upper case, lets a sign follow an abbreviation, and [rejects an abbreviation's stop](bug-import-misreads-prices.md) only if no space comes before it.

**To try.** Reject a code in mixed case, and any sign or mark between an abbreviation and the digits.
