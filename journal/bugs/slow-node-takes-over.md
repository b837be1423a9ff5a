# A slow node took over, since it was back in the rotation

**Found by** a model tester, on real processes. No release has it.

**How it showed.** A standby with syncs of 200 ms had left the rotation, and its leader was killed. It was back in the rotation before the takeover had ended, in all three such runs.
In one, the first candidate was late, and the slow node claimed the next epoch and led for 10 s beside two sound ones.

**Cause.** A node called itself slow only while it was withdrawn. It must come back when the others are no better off, and with no primary they all fall behind. So the word that was to steer a takeover lapsed in that takeover.

**Fix.** The verdict begins when the node withdraws, and ends when its pace is easy beside its peers'. Its leader also keeps preferring other standbys meanwhile.
A slow node still takes over if the fittest has not within 4 to 8 s.

**Test.** `SlowMachineTest.norIfItIsBackInTheRotationSinceTheOthersAreStrained`, and a weakening.
