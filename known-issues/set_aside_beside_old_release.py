"""Two nodes restart in mid-upgrade, and the upgraded one has lost its identity file. No takeover follows. In the control both are upgraded."""
import os

from rig import CONTROL, TESSERA, earlier, main, puts


def test(c):
    c.program = earlier("b0401fef")
    sound, hurt = c.plain(2)
    c.write(sound, puts("a", 15))
    c.kill(sound, hurt)
    os.remove(c.path(hurt) + "/identity")
    c.program = TESSERA if CONTROL else c.program
    c.node(sound)
    c.program = TESSERA
    c.node(hurt)
    serves = c.settle([sound, hurt], 45, required=False)
    return not serves, "it serves" if serves else "there is no primary after 45 s"


main(test)
