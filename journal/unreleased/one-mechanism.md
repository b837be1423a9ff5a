# Splitting the store, and gathering the timeouts

*This is about unreleased work: the build at `58ce59d5`, which [was set aside](../work-set-aside.md). Where it says 0.4.0 it means that build, and its other commits are lost.*

**The problem.** A design review, by a model, listed classes with several jobs and mechanisms that existed several times. After the [renaming](../renaming.md) these were left. Behaviour and bytes were not to change.

## What changed

| before | after |
| --- | --- |
| `Store`, 844 lines | `Store` is the log, at 470. `Recoverer`, `Images` and `DiskHealth` have the rest, and share a `CurrentLog`. |
| Timeouts related only by comments, such as "longer than..." | 34 constants come from `Timeouts`, whose constructors check their order. All held as they were. The registry's session had been written twice. |
| `DiskSpace` also sized and wrote the ballast | `Ballast` does. |
| `WriteAdmission.take` gave back four reservations by hand | One function gives a reservation, or the reason why not. |
| Four switches in `Field`, and more in `Increments` and `Ramp` | One `NumericCodec` for each numeric type. |
| Two calls of Netty's `Channel.Unsafe` | `ClientChannel`, a subclass, to which Netty shows the socket. |

**How we know that nothing moved.** A simulated run ends with a fingerprint. Thirty seeds each of `cluster`, `partitions` and `store` had the same ones before and after the timeouts, the ballast and the admission.

## What was left, and why

- **The JDK's `SelChImpl`.** The guard against late writes needs the kernel's round-trip time, and no public call of the JDK gives that or a socket's descriptor.
  Netty's epoll transport has `tcpInfo()`, but brings a native library and another event loop under the guards against pauses, which were tested only on this one. A fixed wait was [rejected before](../bugs/late-on-far-link.md).
- **One deadline.** A write already carries one `Caller` from the socket to the log. A plain time would not cover clients that send none, whom the manual also promises protection.
- **The other timeouts** stay beside their use. A record of some 170 values would only have parted each from its reason.
- **One state of the disk.** Its predicates are no ladder: a disk can be cramped and not short, or short only on the standbys, or roomy under a quota. Four states would change behaviour.
- **One tree of memory pools, and writes by filter through the ordinary flush.** Both change when requests are refused, or when they commit.
- **Codecs for text and keywords.** They share one term space, so they divide only with a new segment format.

## Duplicates

Of some 700 pairs of places that share six lines, 95% share only a shape: lists of fields, constructors and options. Of the rest, `Tuning`'s copies, two fake engines and the closing of the store's test rigs were folded.
Scenarios that repeat a few steps read better whole. The binary searches in hot loops stay, since a shared one would call through a lambda with many targets.
