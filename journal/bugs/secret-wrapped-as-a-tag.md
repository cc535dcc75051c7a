# An outsider could wrap a secret as a tag, and guess it from compressed sizes

- **Found by:** an independent tester (a model), on a running gateway.
- **Showed:** the sender did not escape an outsider's text. With a raw `<` and `>` around a surname, the batch was shorter when the outsider's own tag had the same name. A namespace, an attribute's name and the XML declaration served too.
- **Cause:** anything with the syntax of a tag was markup, which zstd matches.
- **Fix:** markup has only the words of a [fixed vocabulary](../compression.md#a-fixed-vocabulary). Only the sender changes.
- **Test:** `CompressedSizes.DoNotSingleOutTheRightGuessAtASurnameThatIsWrappedAsATag` is the attack, and `CompressedSizes.AreTheSameForAnySecretWhateverAnOutsiderWritesAroundIt` the invariant.
- **Cost:** other XML gains little or nothing, and ISO 20022 with an unusual prefix shrinks 2.5 times. Single payments are 2% larger, and packing is 15% to 30% slower. A secret that is itself a piece of a public word can still be told from one that is not, which no packer can prevent.
- **Wrong guesses:** that limits on the digits in a name were enough. And that an unknown prefix need only be tried where no known word begins the tag: that told whether a secret began with such a word. The property test found one more: a test for only digits and dots in a URI told `12-34-56` from `98765432`, which are of one class.
