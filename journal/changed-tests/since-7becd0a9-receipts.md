# Tests that changed with the mirror of the receipts (N5)

- `KeptReceiptsTest` refuses both copies of its receipt, where it refused the only one. Its assertions are the same.
- `ReceiptFileTest.aSectorThatIsRefusedCostsOnlyTheReceiptsInIt` excused the receipts in the bad sector. It now demands them too, and is named for that.
- `ReceiptsTest.damageToOneReceiptCostsNoOther` expected the damaged receipt to be gone. It now demands both.
