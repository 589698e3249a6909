package tideline.lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import tideline.lab.fleet.Api;

/**
 * A record in which one replica's client keeps writing the time. Its age at another replica is that replica's lag, plus
 * up to 50 ms and the difference between the hosts' clocks. Unlike {@link LagProbe} it needs no way to reach both.
 */
final class TimeSignal {
    private static final int PER_SECOND = 20;

    private TimeSignal() {}

    static Paced send(Api api, int sender) {
        return new Paced(PER_SECOND, () -> () -> {
            byte[] body = ("{\"millis\":" + System.currentTimeMillis() + "}").getBytes(UTF_8);
            api.send("PUT", pathOf(sender) + "?merge=latest", body).json();
        });
    }

    static double ageSeconds(Api api, int sender) throws IOException, InterruptedException {
        long sentMillis = api.get(pathOf(sender)).json().at("/body/millis").asLong();
        return (System.currentTimeMillis() - sentMillis) / 1e3;
    }

    private static String pathOf(int sender) {
        return "/v1/records/probes/time-" + sender;
    }
}
