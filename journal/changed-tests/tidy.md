# Tests changed by the tidying

| test | what it demanded | why it changed | what replaces it |
|---|---|---|---|
| `RandomRunTest` | No violation in 300 seeds, nor in 100 with revocations, and every milestone reached. | It was the slowest test in a developer's run. | With `CI` set, exactly the same, and 70 fresh seeds. Without it, 50 and 20 seeds, and no check of the milestones, which needs 200. |
| Every scenario of `audit/run` that has a link | Unchanged. | Its proxy is now [the one that the history checks use](../one-launcher-one-proxy.md). | The same scenarios. A cut now reaches both ends as a reset and not as a close. A close passes as a half-close. A slow link holds its rate, where it was up to 18% slower. The proxy's receive buffer is 256 KB, where the kernel chose. |
| `rotation` in `audit/run` | The proxy's list of sockets did not grow while keys changed. | The proxy no longer keeps closed sockets. | Its count of accepted connections does not grow. |
| `DefinedTwiceTest`, `DisputedTagsTest`, `ForgeryTest` | Unchanged. | `Tunnel` now uses `LinkProxy`. | The same tests. A cut reaches both ends as a reset and not as a close. |
