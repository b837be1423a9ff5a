# The `reference` benchmark checked 544 answers only in part

**Found by** the run for [0.6.0's figures](../runs/figures-0.6.0.md), which therefore exited with 1.

**Cause.** It was the driver's, and no answer was wrong. Its oracle holds only the watched categories. Their own words have eight letters, and split into two of the commonest: `nolamoda` also finds "nola" and "moda" anywhere.
The driver asked for those other matches, but gave up if they filled one page of 200.

We counted them for 6,000 of that run's covered searches, in 400,000 of its listings, and scaled that to 4M.

| other matches | searches | share |
| --- | --- | --- |
| 200 or more | 390 | 6.5%, as 544 of 8,353 is |
| 1,000 or more | 118 | 2.0% |
| 2,000 or more | 55 | 0.9% |

**Fix.** The driver follows the cursor for up to ten pages. Its limit of one in 50 is unchanged. The run at 4M was not repeated, and a much larger catalogue will pass that limit again.

**Test.** `SampleTest.anAnswerWithSeveralPagesOfOtherMatchesIsCheckedInFull`.

**Cost.** A few more searches for one kept answer in fifteen, and the oracle's time for them.
