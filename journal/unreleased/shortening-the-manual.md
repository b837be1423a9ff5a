# Shortening the manual

*This is about unreleased work: the build at `58ce59d5`, which [was set aside](../work-set-aside.md). Where it says 0.4.0 it means that build, and its other commits are lost.*

The manual had 83,000 words in 38 pages. A model that tried Tessera as a newcomer found it exact, and weak as an introduction: rare cases came before common ones, three fifths of the README
were faults, and there was no tutorial or glossary. Eight pages were reports of past runs, and on one of them "this release" meant two different releases.

Squeezing the sentences was no option, since that is how the old pages had come to need coined words and tables of clauses. So each fact was sorted by who needs it:

| fact | went to |
| --- | --- |
| What a user or an operator acts on | The manual, once, after an example |
| What differs in an earlier release | `docs/upgrading.md` |
| A past run | [`runs/`](../runs), whole |
| Timers, inner queues and rare cases | `details/`, in their old words |
| A byte layout | Most were already in the Javadoc of their writers, which `docs/formats.md` now names. The old pages are in `details/`. |

That left 26,000 words, with a tutorial, a glossary and a table of Elasticsearch's terms added. The cost is that nothing keeps `details/` up to date.

`ManualTest` holds the manual to 35,000 words and checks its links. `TutorialIT` runs the tutorial and the README's example, and compares the answers with those shown.
The rewrite found three statements that were no longer true: that the default analysis was 3, that API keys had no rate limits, and that no cluster had run with 40M listings.
