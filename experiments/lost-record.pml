/*
 * Can a group write a lost record again, though a later group has been listed?
 * journal/lost-record-evidence.md has the results. Run it with:
 *
 *     spin [-DWEAKENING] -run experiments/lost-record.pml
 *
 * Five nodes, and a set of them is a bit mask. The first roster lists 0, 1 and 2, with 0 as its
 * primary. The record may be lost at any time, and those three then ask each other.
 */
#define FIRST 7
#define N(n) (1 << (n))
#define IN(n, set) (((set) & N(n)) != 0)

byte listed = FIRST, primary;
byte inFlight;             /* A request may land after its sender has died. */
byte knowsOfLater;         /* On their disks: a proposal, a later roster or a promise. */
bool leads = true, changed;

active proctype world() {
  byte n, set;
end:
  do
  :: atomic {
    select (n : 0 .. 4);
    select (set : 1 .. 31);
    if
    :: /* The primary proposes another group. */
       leads && inFlight == 0 && IN(primary, set) && set != listed ->
#ifndef NOT_NOTED
       knowsOfLater = knowsOfLater | N(primary);
#endif
       inFlight = set
    :: inFlight != 0 -> listed = inFlight; inFlight = 0; changed = true
    :: leads && changed && IN(n, listed) -> knowsOfLater = knowsOfLater | N(n)
    :: leads = false
    :: /* A takeover by n. Even a forced one fences a member. */
       IN(n, set) && (set & listed) != 0 ->
#ifdef COPIES_COUNT
       knowsOfLater = knowsOfLater | (set & ~N(1));
#else
       knowsOfLater = knowsOfLater | set;
#endif
       primary = n; listed = set; inFlight = 0; leads = true; changed = true
#ifdef OLD_DISK
    :: knowsOfLater = knowsOfLater & ~N(1)
#endif
    fi;
    n = 0; set = 0;
    assert(!changed || (knowsOfLater & FIRST) != 0)
  }
  od
}
