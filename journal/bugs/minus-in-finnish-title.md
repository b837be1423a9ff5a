# A pasted Finnish title rules out its own listing

**Open. Two promises exclude each other here.** Found by a model, working as a tester.

**Cause.** Finnish joins a name of several words to a noun by a space and a hyphen. So "Galaxy S24 -puhelin" is a phone, while a shopper's `galaxy s24 -kuori` wants no cases. The two have one form.

**Why no fix is made.** The catalogue could decide, as it does for an id: the hyphen would be text if some listing has just that text. But "Galaxy S24 -kuori" is the title of every case, so the minus sign would stop working exactly where it is needed.
A Finnish shop can send the preset's members without the preset, and then has no operators.
