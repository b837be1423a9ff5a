# Trying to break the fixes of words and pages

A model that wrote none of them tried the fixes of signs, escaped HTML, languages, mixed numbers, suggestions and pasted titles, and [the cheaper page](cheaper-pages.md).

## How

Four real clusters got the same requests over HTTP: 0.6.0 with one partition and with two, 0.5.0, and 0.6.0 on data that 0.5.0 had stored. Each had 18,446 listings from WANDS, Amazon and Google. A German field was added later, by the command line.

- 176 pairs of words and a title each went through `delete_where`, as `words` and as `phrase`, with and without `$not`.
- 450 real queries ran under the preset, some mistyped, unfinished, filtered or boosted. 168 were also paged by cursor in both layouts.
- Each of the 34 real titles that have a minus sign or a quotation mark was pasted as `q`.
- About 100 further searches tried languages, synonyms, fractions and suggestions on small catalogues.

## What held

No answer differed by layout or across cursor pages. The 450 pages were the same on the old data, were in order of score, and none had become empty. Each of their suggestions began with what was typed or corrected. The 22 scripts of earlier bugs of text still hold.

## What did not

| find | in 0.5.0 | outcome |
| --- | --- | --- |
| `>5kg` deletes "<5kg", `$50` "€50", and `1/2` "-½". | same | [Mended](bugs/symbols-beside-numbers.md) |
| `1/2"` deletes `G1 1/2"`, `1"1/2` and `1 - 1/2"`, and ranks the first two as its own size. | same | [Mended](bugs/mixed-fraction.md#other-ways-to-write-it) |
| "Shirt &amp;lt;XL&amp;gt;" loses its size if the text has an entity that is escaped twice, so `$not` of `xl` deletes it. | right | [Mended](bugs/escaped-html.md#brackets-beside-entities) |
| 28 of the 34 pasted titles do not find their listing. | same | [Mended](bugs/minus-in-finnish-title.md#titles-with-no-capital) |
| `sofa -leather 3- seater` puts leather first. | right | [Mended](bugs/minus-around-word.md#a-later-hyphen) |
| With a German field beside one of no language, `kaffee für büro` falls back to every listing with "für". | right | Known issue `stop-word-matches-alone` |

The last is the price that [its fix](bugs/empty-german-field.md) names. Giving up one word fewer for each stop word would end it, but an unused German field would then change English answers again.

Escaped HTML within real tags, as in `<p>&lt;table&gt;</p>`, still has its tags as words. That is what a browser shows, and what the manual says.

## After the mends

On real clusters, the mended pairs hold in both layouts, and all 34 titles find their listing with two partitions. These writes were still doubtful, as in 0.5.0. [They](bugs/writes-by-doubtful-words.md) and [the stop word](bugs/stop-word-matches-alone.md) have since been mended.

- `2.50` selects a minus that may be a hyphen: "SPH-2.50", "(R)-2.50", "Lens_-2.50", "〜-2.50".
- `table` selects a lone `&lt;table&gt;` with no closing tag or cell, which is not taken for HTML.
- `$not` of `-2.50` selects "-02.50", which no search finds by those words. `$not` of `xl` selects `Shirt <XL> Tom &amp; Jerry`, whose size a browser hides too.

## Changed tests

- **`WordsByFieldTest` was weaker.** Its Dutch rows asked only that the listing be first, which hid a second hit by "of" alone. And its German rows pasted a whole title, which is now spared anyway, so they no longer showed that the hyphen is text. The rows now paste part of a title, and name every hit.
- `SampledSearchTest` and `NearMatchesTest` are as strict as before.
- `NoHitIsLostTest` follows the new rules, and pins both sides of the ten matches. Its random rules now guard only exact matches, so near ones under a new rule are left to the oracle.

## The oracle's speed

It read all the synonym rules anew for each search, as in 0.5.0, and the benchmark's check now asks it more often. It now keeps the rules that it has read.
With the benchmark's 5,550 rules, a search of two words fell from 2.9 s of CPU to 0.47 s, on a busy machine.

## Not tried

Languages other than German, highlights, exports, and a cluster of both releases.
