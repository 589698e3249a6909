# Tests that changed with the tablet's names by field

| test | change | why it is as strict |
|---|---|---|
| `DeliveriesTest` | Its summary of a tag has two more members, `shown` and `given_up`. | The three old members are checked as before. |
| The Java client's `OpenApiOptionsTest` | `replaces_in` and `if_shown` join what only a tablet needs to send. | Both are new, and are for a client with a queue. The TypeScript client's test sends them. |
