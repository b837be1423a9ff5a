# One order for every kind of write

**The bugs:** `abandoned-write-undoes-filter-write` and `schema-change-reorders-writes`. A model that tested faults found both, and neither needs a fault.

**How they showed.** Behind another seller's large batches, a client sent a put, gave up, and half a second later deleted the listing. The delete was acknowledged, and the put then brought the listing back.
That happened in 8 of 8 rounds when the delete was by filter, and in 6 of 6 with a plain delete while a field was being added.

**Cause.** The primary asks once whether a client still waits, and takes that moment to fix the write's place. But behind that door were four queues: of plain batches, of batches with filters, of batches to be parsed again, and of changes to the configuration.
[An earlier fix](bugs/queued-filter-write-runs-late.md) had mended one direction of one pair.

## Every way in which one write passed another

| who passed | whom | found by |
| --- | --- | --- |
| A batch with a filter, since the two kinds took turns | All queued plain batches | The tester |
| Whichever batch was parsed again first after a change of the schema, and every new one | The others that were being parsed again | The tester |
| A change of the configuration | All queued batches | Reading. It undoes no listing, but the seqs were out of order. |
| All batches queued behind a keyed batch with a filter that had been *refused* | That batch. Its refusal is queued again, to be stored under its key. A change of the schema then parsed its body again, and it was applied. | Reading |
| Any write, for up to 500 ms after a client had left, where the manual says 250 | A batch with a filter. Its second check counted from its admission, and not from when its client was seen. | Reading |

Each has a scenario in `WriteOrderTest` or `LateBulkTest` that failed before. A batch that lacks room does not wait anywhere: it is refused, and its repeat is a new admission. So is a batch that a primary bounces.

## Options

| design | verdict |
| --- | --- |
| Number the admissions, keep the four queues, and have each look at the others' heads | Not built. It is the smallest change, but six pairs must stay right, and a fifth queue would break it silently. |
| Ask again about every batch that was passed | Not built. A round trip for thousands of batches after each filter, just when the primary is behind. |
| One queue that everything enters on arrival | Not built. A thousand waiting filters of 0.1 s each would hold a put for 100 s. |
| **One queue, which filters enter one at a time** | Chosen. |

`WriteQueue` has a sealed type of entry. An entry joins at the end when its client has just been seen, and is logged only from the front. Outdated batches are parsed again in their places.
A batch with a filter that must wait for another, or be [prepared](bugs/filter-scan-holds-writes.md), is outside the queue, and its client is asked for when it comes back.

That removed a mechanism. Before, an answer was good only if the batch ran next, so a slow sender was asked again with a growing grace. Now a "yes" takes a place at once, and cannot grow old.
Repeats of a batch now hang on its task, where each had been a task of its own that was matched by key at every turn.

Sending filters through the plain `Flusher` was weighed, and left. The plain flush keeps several objects for each listing, which a million cannot afford, so the two would share a queue and little else. They now do that.
A task's stages are an enum, since they carry no data. The stages of a draft do, and are a sealed type.

**Cost.** A write by filter or a change of the configuration now waits for the batches before it, which shedding keeps short. A plain flush does not wait out its interval when one of those is behind it.
After a change of the schema, new batches wait while the queued ones are parsed again.

## The simulator's rule

Random seeds had never seen this, for two reasons. Sellers repeated each batch until it was answered, so some try was always waiting. And no rule spoke of a write that has no answer.

Sellers now go on from four in ten of the batches that time out, and ask for their outcome at the end. `WriteOrder` records each time that a node sees a client waiting.
It fails a run if a batch follows one that was first sent more than 250 ms after the last such sighting, or two slow round trips if there were such. That binds patient clients too, so every held-up batch tests it.

I expected that to find the old bug at once. Put to the old code, it did not:

| faults | seeds that found it |
| --- | --- |
| The usual ones | 0 of 1,000 |
| With one long stall of the flushes | 0 of 300 |
| With each flush taking 0.3 to 0.9 s (`BUSY_WRITER`) | 1 of 400 |

From the code, a filter passed the queue only if it had come in a flush's last 250 ms. An older one had its client asked for, and the plain batches went meanwhile. So a long stall gives one narrow chance, and slow flushes give many.
Of four weakenings that were given some 50 seeds each, before that fault was added, only the missing second question was found, at seed 22. The scenarios are the sure guard.

**On real processes** both of the tester's scripts hold, in 4 raced rounds of 4 each. `WriteOrderIT` is their port.

**What is left.** A client that gives up and writes again within 250 ms of last being seen can still be overtaken by its own request. So can one behind a proxy that hides its leaving. Settling the key rules out both.
