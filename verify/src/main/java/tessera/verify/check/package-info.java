/**
 * Did the cluster keep its promises? Holds a finished history against the oracle and the contract.
 *
 * <p>A client knows only when it sent and when it received, so every rule takes the end of that
 * interval that favours the cluster: a violation is proof, never a suspicion. Nothing here reads a
 * clock, and no thread is started unless the caller asks for a parallel check.
 */
@NullMarked
package tessera.verify.check;

import org.jspecify.annotations.NullMarked;
