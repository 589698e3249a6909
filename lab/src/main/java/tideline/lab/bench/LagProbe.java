package tideline.lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import tideline.lab.fleet.Api;

/** Times how long a write to one replica takes to be readable at another. */
final class LagProbe {
    private static final double PER_SECOND = 13;

    private LagProbe() {}

    static Paced start(Api from, Api to) {
        return new Paced(PER_SECOND, () -> () -> {
            String tag = from.send("PUT", "/v1/records/probes/lag?merge=latest", "{}".getBytes(UTF_8))
                    .json()
                    .path("tag")
                    .asText();
            Agreement.awaitReadable(to, tag);
        });
    }
}
