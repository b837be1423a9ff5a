#!/usr/bin/env python3
"""Two of the three checks that forgive more than they did. The third is the benchmark's Sample."""
from page import read, report

report({
    "the race with Lucene checks only analysis 1": '{\\"analysis\\":1}' in read("bench/src/main/java/tessera/bench/search/TesseraIndex.java"),
    "the short cut for plain words need only give a subset of the rules' words":
        "isSubsetOf(byTheRules" in read("index/src/test/java/tessera/index/text/AnalysisPropertiesTest.java"),
})
