package tideline.lab.bench.harness;

import tideline.lab.fleet.Api;
import tideline.lab.measure.FixedRateCalls;
import tideline.lab.measure.WrongResult;

/** Times how long a write to one replica takes to be readable at another. */
public final class LagProbe {
    private static final double PER_SECOND = 13;
    private static final String RECORD = "/v1/records/probes/lag";

    private LagProbe() {}

    public static FixedRateCalls start(Api from, Api to) {
        return new FixedRateCalls(PER_SECOND, () -> () -> {
            String tag =
                    from.call("PUT", RECORD + "?merge=latest", "{}").path("tag").asText();
            // Not the map, as other waits ask for: writing out 2,400 tags so often would be a quarter of a train's
            // work.
            int status = to.get(RECORD + "?timeout=60s&wait_for=" + tag).status();
            WrongResult.unless(status == 200, "%s did not become readable at %s: HTTP %d", tag, to.url(), status);
        });
    }
}
