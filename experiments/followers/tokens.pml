/*
 * Is a token honoured only by a history that has its write, and never called lost by mistake?
 *
 * A token is a history's id, an epoch and a seq. Each cluster counts its own epochs, follower or
 * not, so the epoch in a token is the primary's plus the offset that its TAKE has set. A cluster
 * here is one group, whose forced recovery can lose any records. Seqs do not jump, so they are
 * issued again wherever the rules would allow it. In every state, each cluster judges every token.
 */
#include "common.h"
#ifndef WRITES
#define WRITES 3
#endif
#ifndef EPOCHS
#define EPOCHS 3 /* Takeovers and forced recoveries. */
#endif
#ifndef PROMOTIONS
#define PROMOTIONS 2
#endif

mtype = {
  NO_OFFSET, OFFSET_FROM_THE_LAST_WRITE, TAKES_AGAIN_WITHOUT_A_JUMP, JUDGES_BY_ITS_OWN_EPOCH,
  FORCE_KEEPS_THE_ID, RELEASE_CHANGES_THE_ID, INHERITS_EVERY_SEQ, ONLY_THE_SEQ_IS_COMPARED
};
hidden byte namesOneHistory, neverWronglyLost, ownerDecides;

byte issued, tokenId[WRITES + 1], tokenEpoch[WRITES + 1], tokenSeq[WRITES + 1];

/* Each cluster's history: which write has each seq, and the last epoch that has opened in it. */
byte writeAt[2 * (WRITES + 1)], seq[2], lastEpoch[2];
#define WRITE(c, s) writeAt[(c) * (WRITES + 1) + (s)]
byte id[2], inherited[2]; /* A cluster with the id 1 has inherited so many seqs from the id 0. */
bool forced[2];

bool owns[2];
byte ownEpoch[2], fenceEpoch[2];
short offset[2];
#define EPOCH(c) (ownEpoch[c] + offset[c])
byte epochs, promotions;

hidden byte c, w, s, verdict, same;
#define HONOURED 0
#define WAITS 1
#define LOST 2
#define STRANGER 3

/* As SnapshotRegistry.reached. */
inline judge() {
  s = (RULE(JUDGES_BY_ITS_OWN_EPOCH) || owns[c] -> lastEpoch[c] : ownEpoch[c]);
  if
  :: tokenId[w] > id[c] -> verdict = STRANGER
  :: tokenId[w] < id[c] && tokenSeq[w] > inherited[c] && RULE(INHERITS_EVERY_SEQ) -> verdict = LOST
  :: tokenId[w] == id[c] && (tokenEpoch[w] > s || (tokenSeq[w] > seq[c] && tokenEpoch[w] == s)) -> verdict = WAITS
  :: else ->
     verdict = (tokenSeq[w] <= seq[c] &&
       (tokenEpoch[WRITE(c, tokenSeq[w])] == tokenEpoch[w] || !RULE(ONLY_THE_SEQ_IS_COMPARED)) -> HONOURED : LOST)
  fi
}

#define HAS(c) (tokenSeq[w] <= seq[c] && WRITE(c, tokenSeq[w]) == w)
#define OWNER(c) (owns[c] || forced[OTHER(c)] -> c : OTHER(c))

inline check() {
  for (c : A .. B) {
    for (w : 1 .. issued) {
      judge();
      REQUIRE(namesOneHistory, verdict != HONOURED || HAS(c));
      /* Without a forced promotion there is one history, whoever is asked. */
      same = !forced[A] && !forced[B];
      REQUIRE(neverWronglyLost, !(verdict == LOST || (verdict == STRANGER && same)) || !HAS(OWNER(c)));
      REQUIRE(ownerDecides, verdict != WAITS || !owns[c])
    }
  };
  skip
}

#define LAST_WRITE_EPOCH(c) tokenEpoch[WRITE(c, seq[c])]

inline take(n) {
  owns[n] = true; promotions++;
  fenceEpoch[n] = (RULE(OFFSET_FROM_THE_LAST_WRITE) -> lastEpoch[n] : LAST_WRITE_EPOCH(n));
  offset[n] = (RULE(NO_OFFSET) -> fenceEpoch[n] + 1 - ownEpoch[n] : 0);
  lastEpoch[n] = EPOCH(n)
}

inline compare(n) {
  same = seq[n] <= seq[OTHER(n)];
  for (s : 1 .. seq[n]) { same = same && WRITE(n, s) == WRITE(OTHER(n), s) };
  skip
}

inline cluster(n) {
  if
  :: d_step {
       owns[n] && issued < WRITES ->
       issued++; seq[n]++; WRITE(n, seq[n]) = issued;
       tokenId[issued] = id[n]; tokenEpoch[issued] = EPOCH(n); tokenSeq[issued] = seq[n] }
  :: d_step { /* A takeover. */
       epochs < EPOCHS -> epochs++; ownEpoch[n]++; lastEpoch[n] = (owns[n] -> EPOCH(n) : lastEpoch[n]) }
  :: atomic { /* A forced recovery, which may lose the TAKE too. */
       epochs < EPOCHS && owns[n] ->
       epochs++; ownEpoch[n]++;
       do
       :: seq[n] > 0 -> WRITE(n, seq[n]) = 0; seq[n]--
       :: break
       od;
       inherited[n] = MIN(inherited[n], seq[n]);
       if
       :: fenceEpoch[n] > 0 && LAST_WRITE_EPOCH(n) <= fenceEpoch[n] -> /* It takes over again. */
          offset[n] = (RULE(TAKES_AGAIN_WITHOUT_A_JUMP) -> fenceEpoch[n] : fenceEpoch[n] + 1 - ownEpoch[n])
       :: skip
       fi;
       lastEpoch[n] = EPOCH(n) }
  :: d_step { /* The follower copies a write or an opening. If its log has diverged, it takes an image. */
       !owns[n] && owns[OTHER(n)] && !forced[OTHER(n)] ->
       compare(n);
       if
       :: same && seq[n] < seq[OTHER(n)] ->
          seq[n]++; WRITE(n, seq[n]) = WRITE(OTHER(n), seq[n]); lastEpoch[n] = MAX(lastEpoch[n], LAST_WRITE_EPOCH(n))
       :: else ->
          for (s : 1 .. WRITES) { WRITE(n, s) = WRITE(OTHER(n), s) };
          seq[n] = seq[OTHER(n)]; lastEpoch[n] = lastEpoch[OTHER(n)]
       fi }
  :: d_step { /* A planned promotion. */
       !owns[n] && owns[OTHER(n)] && !forced[OTHER(n)] && promotions < PROMOTIONS &&
       seq[n] == seq[OTHER(n)] && lastEpoch[n] == lastEpoch[OTHER(n)] ->
       owns[OTHER(n)] = false; offset[OTHER(n)] = 0; fenceEpoch[OTHER(n)] = 0;
       id[n] = (RULE(RELEASE_CHANGES_THE_ID) -> id[n] : 1); inherited[n] = (id[n] -> seq[n] : 0);
       take(n) }
  :: d_step { /* A forced one. The old region goes on. */
       !owns[n] && !forced[OTHER(n)] && promotions < PROMOTIONS ->
       forced[n] = true; id[n] = RULE(FORCE_KEEPS_THE_ID); inherited[n] = seq[n];
       take(n) }
  fi
}

active proctype world() {
  d_step { owns[A] = true; ownEpoch[A] = 1; ownEpoch[B] = 1; lastEpoch[A] = 1; lastEpoch[B] = 1 };
end:
  do
  :: atomic {
       if
       :: cluster(A)
       :: cluster(B)
       fi;
       d_step { check() }
     }
  od
}
