# More languages

## The problem

A field took 14 languages, and `pl`, `lt`, `hu`, `ro` and `el` got 400. It now takes 43: all for which Lucene has an analyser. They need analysis 6, so no node of an earlier release meets one.

## Choices

- **Stems are of folded words, as before.** Stemming the word with its accents too would have been less work, but then `cipők` and `cipok` would find different listings, which a test forbids.
  So a few endings get their accents back, in Hungarian, Galician, Catalan, Bulgarian and Tamil.
- **A later language's stop words count only where a field has it.** The first fourteen's make no match by themselves in any shop. With the new ones, "dan", "di" and "le" would have changed English answers.
- **Chinese, Japanese, Korean and Thai are accepted, and keep their pairs of characters.** Lucene's own CJK analyser does the same. Its dictionaries are further jars, and were not tried.
- **A node that uses no language loads no stemmer.** The log of loaded classes has none after indexing and parsing under the default schema.

## Polish and Ukrainian

Lucene keeps these in modules of their own. Thirty invented pairs of a shop's nouns and adjectives, labelled by a model:

| stemmer | pairs that share a stem |
| --- | --- |
| Stempel, on words with their accents | 16 |
| Stempel, on folded words | 13 |
| **One pattern of endings, and one for the fleeting e** | 29 |

That was Stempel 10.3.2, since 10.6.0 could not be had. The same model wrote the patterns and then the pairs, so the last figure flatters. It misses a changed root, as in `pies` and `psa`.
Morfologik's dictionaries would know those, but only with their accents, and were not tried. Ukrainian has the same two patterns, and was not compared with anything.

## Where Lucene's stemmers failed

The Hungarian one cuts into a bare noun, so that `táska` missed "táskák". The Estonian one joined two of seven plurals to their singulars. Analysis 6 adds the word itself as a stem for the first, and the word without
its plural ending for the second. Estonian roots that change, as in `kott` and `kotid`, are still missed. Most new languages have only one or two pairs in `spellings-6.txt`, and none was tried on a real catalogue.
