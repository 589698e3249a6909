package tideline.lab.bench.harness;

import tideline.lab.fleet.Api;
import tideline.lab.measure.FixedRateCalls;

/** Times how long a write to one replica takes to be readable at another. */
public final class LagProbe {
    private static final double PER_SECOND = 13;

    private LagProbe() {}

    public static FixedRateCalls start(Api from, Api to) {
        return new FixedRateCalls(PER_SECOND, () -> () -> {
            String tag = from.call("PUT", "/v1/records/probes/lag?merge=latest", "{}")
                    .path("tag")
                    .asText();
            AgreementCheck.awaitReadable(to, tag);
        });
    }
}
