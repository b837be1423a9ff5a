# A large answer got a closed connection, and not 429

Found by a model tester, at the limits of 0.6.0.

## How it showed

Twenty clients read pages of 10 to 30 MB. One request in a hundred got status 200, and then lost its connection.

## Cause

A search reserved the size that its buffer was asked for, and the buffer grew by an eighth more. The true length was reserved only after the first bytes had left, and the connection was closed if that failed.
Answers of under 1 MiB, and all that no search made, reserved nothing beforehand.

## Fix

`Exchange.send` reserves every answer of over 32 KiB before it encodes it, and answers 429 if it cannot. The answer to a change is never replaced, since 429 would say that nothing was applied.

By itself that would let slow readers of large answers get every shopper's page refused. So the budget is a quarter larger. Only answers of up to 1 MiB may take that quarter, and only those of up to 256 KiB its second half.

Gzip made up to three copies that nothing counted. It now deflates into one array, which for a large answer comes from the `HeapPool`. Without room the answer is sent as it is.

## Test

`BudgetsTest.besideAnUnreadAnswerOneOfAnySizeIsWholeOrRefused`.

## Cost

A page of over 32 KiB takes and returns a semaphore's permits. A node may hold a quarter more of answers for slow clients.
