# Analysis: queries stay whole, listings carry the spellings

This is analysis 1. [Analysis 2](shoppers-spelling.md) builds on it, and lets queries carry some spellings too.

## The problem

A search is a conjunction of words, with no positions and no alternatives. Yet `x1234` must find
`X-1234`, `5.5mm` must find `5,5 mm`, and a Japanese word must be found inside a longer run. Text
copied from a title must always find it. And analysis runs for every write on the one primary.

## What Lucene's filters do

The first version was `StandardTokenizer`, `ICUFoldingFilter` and `EnglishMinimalStemFilter`. These
are the outputs of Lucene 10.6's candidates on examples chosen to be awkward.

| Filter | What came out | Decision |
| --- | --- | --- |
| `StandardTokenizer` | `colour:red`, `a_b` and `삼성TV` are one token each | Kept, and its tokens are cut further |
| `ICUFoldingFilter` | バッグ (bag) and パック (pack) are both ハック; ビール (beer) and ビル (building) are both ヒル. Applied before tokenizing, as widths need, `Lego™` is `legotm` and `1½` is `11/2` | Its normalizer is kept, with kana exempt and those characters dealt with first |
| `EnglishMinimalStemFilter` | `boxe`, `watche`, `glasse`, `knive`; `shoes` stays; `gas` is `ga`, `news` is `new` | No |
| `KStemFilter` | `glasses`, `knives` and `watches` stay; `hoodies` is `hoody` but `hoodie` stays | No |
| `PorterStemFilter` | `universal` and `university` meet; `lens` and `lenses` do not | No |
| `WordDelimiterGraphFilter`, with all parts joined | `5.5mm` gives `55mm`, `1/2` gives `12`. It cannot join across a space | No |
| `CJKBigramFilter` | Right for Japanese; leaves Thai and `삼성전자TV` whole | The same scheme, applied to our own runs |

So plurals are a table of endings and exceptions. To check it, I folded the English vocabulary of the
real titles, queries and categories, and listed the words ending in `s` that missed a possible
singular. That found `childrens` and `pickaxes`. It also shows the price: `leaves` goes to `leaf`,
and so not to `leave`.

## Which side expands

Splitting a query (`4gb` to `4` and `gb`) costs no index space, but finds "Class 4, 32 GB". Joining
it (`X-1234` to `x1234`) would lose a listing that says `X 1234`. Both were rejected by reasoning. A
query's words therefore stay as typed, and the listing gets parts and joins. A query word then never
depends on its neighbours, which is why copied text always matches.

Dividing every word where letters meet digits was the obvious rule. But an opaque code such as
`m3ba7k0` then yields `ba`, and a search for that word finds an unrelated listing. In the reference
workload, 2.2% of listings would gain a part shaped like one of its words, and its answers would no
longer be comparable with a plain word index. So only measures and short abbreviations are divided.
The condition that an abbreviation does not end in a vowel was chosen to keep that workload's words
out, and its cost is that `iphone 13` misses `iPhone13`. Over 4M generated titles no extra word is
an ordinary word of the workload. 256 have the shape of a shorter code (`mnm10x50` gives `mnm10`).

A wrong guess: I first joined any number to the letters after it. A real title, "D800 D801 D803",
then gave `800d`, which is a different product. Only a whole word is now joined across a space.

## Cost

Thread CPU time, median of 15 passes, JDK 25 on a shared AMD EPYC machine, from a throwaway harness.
An earlier run gave 54 and 415 ns for the last row, before a small change to comma handling, so read
the figures to within a third.

| ns per word | Reference workload (2.1M words) | 888 Amazon titles (ePQA) |
| --- | --- | --- |
| The first Lucene chain, with none of the rules | 64 | 100 |
| All text through the rules | 173 | 308 |
| Plain words skip the rules (chosen) | 41 | 310 |

The short cut is worth four times on plain words, and nothing on real titles, where digits and
punctuation are everywhere. Their profile is flat, so I left it. A cache of words was not tried: the
rules look across words, and a look-up would cost about what a plain word does. Spellings add 33% to
the distinct words of a real title, and under 0.1% to the workload's.
The short cut has since been [widened to all text that has no digit near](primary-cpu.md#real-text-costs-five-times-what-the-workloads-does).

## Evidence

- Five properties over text built from the characters that the rules act on, run once at 400,000
  cases each. They found one fault: half a surrogate pair at the end of a text made the tokenizer
  lose the word before it.
- On 51,884 lines of real titles, passages, queries and English, German and Japanese categories,
  every spaced part and every substring of a Japanese run found its line: 2.66M checks, no miss.
- Every code point, alone and beside letters and digits, finds a text that holds it.

## A library's tables are part of the format

The analysis version was a number that we had to remember to raise. But ICU came in through Lucene, at whatever version Lucene chose,
and ICU 78 gives other words than 77 for 283 characters. Listings with those would have stopped matching, on upgraded nodes only.

| option | outcome |
| --- | --- |
| Put the libraries' versions in the analysis version | Every upgrade of Lucene would index every listing again, mostly for nothing. |
| Checksum every character's words when a node starts | Exact, but it takes seconds of processor time at every start. |
| **That checksum in a test, ICU's version in our own pom, and its Unicode version checked at the start** | Ships. |

The test catches a change in ICU, in Lucene's folding or tokenizer, or in our own rules for single characters. The check at the start is
for a jar that was swapped after the build.
