# How text is matched

A listing matches `q` when each word of `q` is in one of its searched fields. Order counts
only in a [phrase](search.md#words). Any words copied from a listing, from one space
to another, find it. The rules are the same on every node, whatever its locale. They apply to
search only: filters and facets compare keywords exactly. [matching.md](matching.md) has prefixes,
typos and synonyms.

This page describes analysis 5, which a new cluster has. [Earlier ones](#analyses-4-and-3) differ.

## Words

Text is split at Unicode word breaks, and at all punctuation except an apostrophe inside a word and
a point inside a number. So `colour:red` is two words, and `men's` and `5.5` are one each. An emoji
is a word. Other symbols are not, and a `q` of only punctuation finds nothing.

A few symbols belong to their word. A query must then have them, though the listing is also found without.

| `q` | finds | does not find |
| --- | --- | --- |
| `c++`, `c#`, `a+++` | C++11 | USB-C |
| `s24+` | S24+, S24 Plus | S24, S24 case plus film |
| `h&m` | H&M, H & M | H 80 cm, 2 m |
| `5/8` | 5/8", ⅝ inch | 5 mm, 8 pack |

A fraction is one in lowest terms, of thirds or of halves down to 64ths. Before a unit or in a size it is not found by its parts: `2"` finds neither `1/2"` nor `10" x 1/2"`.

Text with HTML tags or entities is indexed as a browser would show it. jsoup parses it, by the HTML standard. An element that is `hidden`, or whose own `style` has `display: none`, is left out.
Its own `display`, `float` and `position` also decide whether its text runs on into the next.

### Raised marks

A footnote or a trade mark is no part of its word. It may be raised or circled in Unicode, or raised by `<sup>` or a style such as `vertical-align: super`.

| listing | found by | not by |
| --- | --- | --- |
| `waterproof¹`, `Gore<sup>TM</sup>-Tex` | `waterproof`, `goretex` | |
| `Wi-Fi 6⁴`, `16² GB` | `wifi 6`, `16gb` | `64`, `4`, `2gb` |
| `12 m²`, `CO²`, `1<sup>st</sup>` | `12 m2`, `co2`, `1st` | |

After a letter, a mark may belong to the word, so the listing is found both with and without it. A raised number never joins another: `19⁹⁹` is found only by `19`. Raised fractions count, and so do cents beside a currency's sign or after a comma: `19.99` finds `$19⁹⁹`.

## Stop words

These are left out of `q`, so `case for ipad` finds "iPad case": `the an and for with of to on in by from`, and `a` after one of them.
A field's [language](#languages) adds its own. The last word always counts (`slip on`), as do a linked one (`all-in-one`) and the `in` of `55 in`.
An accent that the stop word lacks makes it another word, which counts: `thé vert`.
Those of any other language are given up only if no listing has every word: `funda de sofá` then finds "Funda sofá". Name the field's language to make that certain.

## An id

A `q` that is a listing's id finds that listing, as if its title had the words. The id must have 5 characters or more, with a digit or one of `_ . -` and
no space. It is tried as typed, in capitals and in small letters.

## What makes no difference

Each spelling in a row finds the others, also where several rows apply at once: `2,50 m` finds "2.5 metres".

| Difference | Examples |
| --- | --- |
| Case and accents | `İstanbul` `istanbul`; `Straße` `strasse`; `café` `cafe` |
| Unicode form and width | `é` as one character or two; `Ｘ－１２３４` `X-1234`; `ﾊﾞｯｸﾞ` `バッグ` |
| Trade marks, soft hyphens, skin tones | `Lego™` `lego`; `👍🏽` `👍` |
| Apostrophes | `men's` `men’s` `mens` `men`; `L'Oréal` `loreal` |
| English plurals | `boxes` `box`; `batteries` `battery`; `knives` `knife`; `lenses` `lens`; `mice` `mouse` |
| How a short code is divided | `X-1234` `x1234` `x 1234`; `USB 3.0` `usb3.0` |
| A name and its number | `iPhone13` `iphone 13` |
| A hyphen | `Wi-Fi` `wifi` |
| About 130 common compounds | `airfryer` `air fryer` |
| Umlauts spelt out | `Kopfhörer` `kopfhoerer` |
| Units, with or without a space | `4GB` `4 gb`; `55in` `55 inch`; `6'` `6 ft`; `1.7L` `1.7 litres` |
| Sizes | `M8x20` `M8 x 20` `m8×20`; `30x40cm` `30*40 cm` `30cm x 40cm` |
| Zeros | `2.50` `2.5`; `.177` `0.177`; `007812` `7812` |
| Points and spaces in thousands | `10000` `10.000` `10 000` |
| Kana, and Chinese characters | `りんご` `リンゴ`; `電腦` `电脑`; so also the Japanese `機` `机` |
| Decimal and thousands commas | `5,5 mm` `5.5mm`; `1,299.50` `1.299,50` `1299.50` |

Leading zeros count before a single digit (`007` is not `7`) and after a letter. A comma before exactly three digits groups thousands, unless the number starts with 0. Several
commas that do not group thousands part a list: `6,7,8` is three words.

Plurals follow the regular endings and a list of exceptions. Words of three letters or fewer keep
their `s` (`gas`, `gps`), apart from a few such as `tvs` and `pcs`. Nothing else is stemmed without a [language](#languages). No unit is converted to another.

## What else finds a listing

A listing is also found by its parts, and by neighbouring parts joined. A size or a measure in a query is not taken
apart, so `m8x20` does not find "M8x40, 20 pieces".

| Listing | Also found by |
| --- | --- |
| `NOR.0707-60` | `nor070760`, `nor0707`, `0707-60` |
| `U.S.A.` | `usa` |
| `iPhone13` | `iphone` |
| `WW90T554DAW` | `ww90`, `t554`, `554daw` |
| `M8x20mm` | `m8`, `m8x20`, `20mm` |
| `27"` | `27`, `27 inch`, `27in` |
| `L'Oréal` | `oreal` |
| `Huile olive` | `huile d'olive` |
| `978-3-16-148410-0`, `0.601.902.100` | `9783161484100`, `0601902100` |

- Words are joined across one of `- . / _ & +`, up to eight parts. A number is also joined across
  a space to the word on either side. From analysis 3 on, a size after one of those marks is also found by itself.
- A word is divided between letters and digits when it is a measure (`5.5mm`, `12x20`, `2in1`), or
  an abbreviation and a measure (`x1234`, `usb3.0`, `M8x20`). An abbreviation is one letter, or up
  to four that do not end in a vowel.
- A word with a capital and a digit is also found by each two neighbouring runs of letters and digits, and by what follows any run,
  if that has four characters.
- A number of fewer than five digits keeps its punctuation: `55` does not find `5.5`, nor `12` `1/2`.

## Joined and split words

These always match too, whatever other listings there are. In `best_match` they come after the exact matches, as [typos](matching.md#ranking) do, and count in totals and facets. A sort by value mixes them in.

| | `q` | finds |
| --- | --- | --- |
| Two neighbours as one word | `bird bath` | birdbath |
| One word as two, anywhere in the listing | `rainjacket`, `ps5controller`, `195/65r15` | Rain Jacket, PS5 controller, 195/65 R15 |
| With `prefix`, the start of a joined word, or three letters of a second part | `bird bat`, `rainjac` | birdbath, Rain Jacket |
| A part by its [synonym](matching.md#synonyms) | `cornersofa` | Corner couch |
| In the headline, a word with another ending | `wood`, `charger`, `couteau` | wooden, charging, couteaux |

`carpet` also finds "Pet seat for the car", as `car pet` does. A stop word, a word such as `out` or `off`, a start of three letters, and a part of under three letters
(`popup`, `drmartens`) count only in the headline, or anywhere if the schema has none. With a [language](#languages), the last part may be inflected: `gartenstühle` finds "Garten Stuhl".
A word of over 30 letters is not split, and a `q` of over 64 words gets none of this.

## Languages

A text field may name its `language` in the [schema](schema.md#a-schema-file):
`cs da de en es fi fr it nl no pt ru sv tr`. Its words are then also found by their stems, which Lucene's analyser for the language
gives: `chevaux` finds "cheval", and `handtücher` "Handtuch". A stem ranks as the word itself does, and has no typos or completions.
Stems are those of the folded word, so accents make no difference to them either. Fields may have different languages. Stems about double the CPU of indexing, and add 30% to the index.

A German compound is found by its parts: `damen`, `leder` and `jacke` find "Damenlederjacke". No dictionary is used. A word is cut wherever German spelling allows,
so a part may be found by chance, as `rasse` finds "Terrasse".

## Japanese, Chinese, Korean and Thai

A run of these scripts is indexed by each character and each pair of neighbours, and a query must
have all its pairs in the listing. So `カメラ` finds `防水デジタルカメラケース`, and `靴` finds
`子供用革靴`. Voicing marks, long vowels and tone marks count: `バッグ` is not `パック`, nor `ขาว` `ข้าว`. A Thai letter and its marks are one character, so `ปู` finds `ปู่` only with `prefix`. Lao, Khmer and Burmese
are treated in the same way.

A query's run may be several words that the listing has apart: `无线耳机` finds `无线蓝牙耳机`. Each must have two Chinese or Korean characters, or three of
another script. A Chinese character at either end may stand alone, and that ranks as a [split word](#joined-and-split-words). With `prefix`, a Korean syllable may be half typed: `갑` finds `가방`.

## Which Unicode

Characters are those of Unicode 16, as ICU 77 knows them, whatever the JDK or the locale. One that a later Unicode adds
is not a letter. A node refuses to start with an ICU of another Unicode version, since its queries would not match the stored words.

## Analyses 4 and 3

A cluster keeps its analysis until it is [re-indexed](schema.md#re-indexing).

Both cut fewer German compounds: `stuhl` misses "Klappstuhl". Analysis 3 also reads a raised character as part of its word: `waterproof` misses "waterproof¹", and `64` finds "6⁴".

## Analysis 2

It differs from analysis 3 in these:

| | under analysis 2 |
| --- | --- |
| HTML | Any text in angle brackets is dropped, only HTML 4's entities are known, and hidden elements are indexed. It is read 1,000 tags at a time. |
| Numbers | A listing is found across one difference of its own at a time, only round thousands may have spaces, and `042` is not `42`. A fraction in a size is found by its parts, and "3cm x4cm" is no size. In more than 10,000 characters without two English words side by side, numbers are found only as written. |
| Symbols and names | A `+` is the word `plus`, anywhere in the listing. A name or a sign that touches Japanese, Chinese or Korean text is not found by its parts. "H& M" is not `h&m`. |
| Scripts | Tone marks are dropped, and a letter is also found without the vowel mark that follows it. 〆, and letters newer than Unicode 12.1, are not words. |
| Languages | Stems are those of the text as written. A German compound has fewer cuts, and no middle parts. |
| Prefixes | Up to three letters do not find an irregular plural: `me` misses "Men's". |
| [Ranking](matching.md#ranking) | A code or an unfinished word is whole only as it was typed, and not by an id, a synonym, a stem or another spelling. A code of under five digits, such as `10-12`, is never whole. |

## Analysis 1

This is the first release's, and `GET /v1/config` names no `analysis` for it. It has no languages, stop words, symbols, ids, HTML or split words. Units, zeros and scripts are compared as written, a query's words
are never joined, whole codes and words rank no higher, and typos count however many listings match exactly.

## Limits

- There is no dictionary, so `京都` finds `東京都`, and `18zd` does not find `QK7730418ZD`.
- Without a language, `schaukel` does not find `Babyschaukel`, nor `schuh` `Schuhe`. Polish has no stems.
- A German compound is not cut inside `au`, `ei`, `eu` or `ai`, so `utensilien` misses "Pflegeutensilien", nor before an abbreviation. Most parts need four letters. A middle part is missed if it and the next both start with a vowel, unless one has a common start.
- A value gets respelt numbers and German parts up to about two for each of its first 10,000 bytes, and one for every seven bytes after. Past that, which takes a long table of sizes or
  one very long compound alone, words are found as written and each number by its plain spelling.
- Style sheets are not applied, so text that one hides is indexed.
- A word longer than 64 characters is cut into words of that length.
