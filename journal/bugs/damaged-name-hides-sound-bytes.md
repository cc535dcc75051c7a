# One bad bit in a page of names hid up to 128 sound batches

- **Found by:** the maintainers, while fixing [a refill](collected-damage-blocks-refill.md).
- **Showed:** the gateway answered `507`, and `store salvage` skipped the page's batches. With the peer's disk lost too, they were gone.
- **Cause:** an archived page was the only record of where its batches' bytes lie.
- **Fix:** a slice has one row of parity, in a gap that earlier readers never look at. A read that fails its checksum tries each row. That mends any one byte, and any one sector of a slice of 32 KiB or more.
- **Failed first:** writing each slice twice. It broke two tests of room, one of them for the promised largest batch on a small disk.
- **Tests:** `Damage.SoundBatchesAreSalvagedWhicheverOtherFileOrPageOfNamesIsDamaged` and `Parity.*`. The tests of what a gateway does with unreadable names now damage more than a row.
- **Cost:** at most an eighth more disk for archived names, and 1% in a full slice.
- **Later:** wider damage and a lost file of names got [a second copy](lost-names-hide-sound-bytes.md).
