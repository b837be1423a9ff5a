#!/usr/bin/env python3
"""Two of the checks that forgive more than they did. The third is the simulator's ForcedRecovery."""
from page import read, report

report({
    "a flood on a small heap passes if one batch is saved":
        "assertThat(saved).hasPositiveValue()" in read("acceptance/src/test/java/tessera/acceptance/SmallHeapIT.java"),
    "a weakening of confirmations is caught only with the look at the record taken out too":
        "= CONFIRMATION_DATED_ON_ARRIVAL\n@ Lapse" in read("sim/src/test/resources/tessera/sim/weakening/weakenings.txt"),
})
