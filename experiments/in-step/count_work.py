#!/usr/bin/env python3
"""count_work.py SOURCES OUT: copies some classes of `index` with counters, which print their means as the JVM ends."""
import pathlib
import re
import sys

# File, the start of a method's declaration, and what to add at the top of its body.
COUNTERS = [
    ("postings/SparsePostings", "private void read(", "decoded", "count"),
    ("postings/SparsePostings", "private void decodeBits(", "scattered", "end - first"),
    ("postings/SparsePostings", "private void decodeHeadlineBits(", "headlineBits", "end - first"),
    ("postings/SparsePostings", "private int decodeLikely(", "streamed", "end - first"),
    ("postings/SparsePostings", "void markByReading(", "listVisits", "1"),
    ("postings/SparsePostings", "int filter(", "sparseProbes", "count"),
    ("postings/SparsePostings", "int filter(", "listVisits", "1"),
    ("postings/SparsePostings", "public void mark(", "sparseProbes", "count"),
    ("postings/SparsePostings", "public void mark(", "listVisits", "1"),
    ("postings/SparsePostings", "int keepByHeadlineBits(", "sparseProbes", "count"),
    ("postings/SparsePostings", "int keepByHeadlineBits(", "listVisits", "1"),
    ("postings/SparsePostings", "void orMembers(", "listVisits", "1"),
    ("postings/SparsePostings", "private int loadAhead(", "listVisits", "1"),
    ("postings/DensePostings", "private int filter(", "denseProbes", "count"),
    ("postings/DensePostings", "public void mark(", "denseProbes", "count"),
    ("postings/DensePostings", "private void and(", "bitmapLines", "count / 8"),
    ("postings/DensePostings", "private void decodeBits(", "bitmapLines", "count / 8"),
    ("segment/TermFinder", "private void findSlots(", "lookUps", "chainCount"),
    ("segment/TermFinder", "public @Nullable Postings postings(", "listsOpened", "1"),
    ("search/plan/Planner", "private @Nullable Plan plan(", "plans", "1"),
    ("search/plan/TextTester", "int keep(", "textsTested", "count"),
    ("search/relevance/HeadlineScorer", "void score(", "scored", "window.size()"),
    ("search/relevance/HeadlineScorer", "private void scoreStored(", "scoredStored", "places.length()"),
    ("search/facet/FacetRows", "int load(", "facetRows", "to - from"),
    ("search/Searcher", "private Optional<SearchAfter> answer(", "searches", "1"),
]
sources, out = pathlib.Path(sys.argv[1], "tessera/index"), pathlib.Path(sys.argv[2])
out.mkdir(parents=True, exist_ok=True)
texts = {}
for name, method, counter, amount in COUNTERS:
    text = texts.get(name) or (sources / f"{name}.java").read_text()
    texts[name] = re.sub(re.escape(method) + r"[^{;]*\{", lambda m: f"{m[0]} tessera.index.Work.{counter} += {amount};", text, count=1)
for name, text in texts.items():
    (out / f"{name.split('/')[-1]}.java").write_text(text)
names = sorted({counter for _, _, counter, _ in COUNTERS})
report = " + ".join(f'" {name} " + {name} / searches' for name in names if name != "searches")
(out / "Work.java").write_text(f"""package tessera.index;
public final class Work {{
  public static long {", ".join(names)};
  static {{ Runtime.getRuntime().addShutdownHook(new Thread(() -> System.out.println("a search:" + {report}))); }}
}}""")
