# N236. `resolves` leaves a conflict in a field that the body lacks

Status: no bug

Found by: a model that tested d8a37b6d, as a lead.

`PATCH ?resolves=TAG` answers 200 and leaves that tag's conflicts in the fields that it does not set. That is still so, and the API's page now says it.

A tag names a write, which may have lost in several fields. Settling them all would erase values that the caller never chose against, as [L34](L34-crews-rating-settles-a-line-that-nobody-chose.md) did.
Settling the other fields only if the tag has no value in those that are set is no safer: the second of two people who settle one field, or a retry, would then erase the rest. Refusing such a write would refuse that harmless retry.

`MergeRulesTest.aTagIsResolvedOnly…` holds the rule.
