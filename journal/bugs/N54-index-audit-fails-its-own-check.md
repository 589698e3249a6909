# N54. The audit of indexes fails its check of itself

Status: mended

Found by: a run of CI on a busy machine, with seed 713206899. The fault was in the audit.

`indexes_through_deltas` drops a record from an answer, and demands that its oracle object. It dropped the first record whenever `/v1/clocks` was the same before and after. But that map counts logged writes, which are shown a little later. So the two scans could still differ in that record, and the oracle rightly does not judge such a record. That cause comes from reading: the oracle has no other way to pass such an answer.

The audit now drops the first record that both scans show alike. It also does so for an answer of one record, which it used to skip. The check of the product is unchanged.
