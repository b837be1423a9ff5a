# A sound P-521 or Ed25519 pair was refused for an untrue cause

**Found by** the tester of the operator's tools, a model. The node said that the files were "not a PEM certificate and its unencrypted key".

**Cause.** One message covers a file that cannot be parsed, a key that does not match, and a key with which the rehearsed handshake fails. Neither it nor the manual named the types of key that work.

**Fix.** Both name them. The pair is still refused, since the node cannot complete a handshake with it.

**Test.** `SecretsTest.theOperatorsCertificateIsRenewedOnlyOnceItsKeyMatches` requires the types in the message, and failed before. **Cost.** None.
