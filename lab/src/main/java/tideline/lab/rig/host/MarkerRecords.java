package tideline.lab.rig.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import tideline.lab.rig.history.Probes;
import tideline.lab.rig.scenario.Scenario;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;

/**
 * The records that the rig mixes into the load, and reads back. They are ordinary records to a replica.
 *
 * <ul>
 *   <li>A <em>probe</em> is written once and never again, so one scan shows exactly which of a writer's arrived.
 *   <li>A <em>beacon</em> holds the time of its writer's latest batch, so one small read shows how far behind a replica is.
 *   <li>An <em>end</em> is a writer's last write, so a replica that has all ends should have everything.
 * </ul>
 */
final class MarkerRecords {
    static final String BEACONS_PATH = "/v1/records/beacons";
    static final String ENDS_PATH = "/v1/records/ends?limit=10000";

    /** The value of a beacon that has not arrived yet. */
    private static final long UNSEEN = -1;

    /** Added to a probe's number, so that all ids are equally long and sort as their numbers do. */
    private static final int ID_BASE = 100_000;

    private final long seed;
    private final List<String> beacons;

    MarkerRecords(long seed, List<String> beacons) {
        this.seed = seed;
        this.beacons = beacons;
    }

    boolean isBeacon(String writer) {
        return beacons.contains(writer);
    }

    Edit probe(String writer, int number) {
        return put("probes", writer + "." + (ID_BASE + number), checkValue(writer, number), Merge.KEEP);
    }

    static Edit beacon(String writer, long time) {
        return put("beacons", writer, time, Merge.LATEST);
    }

    static Edit end(String writer) {
        return put("ends", writer, 0, Merge.LATEST);
    }

    static String probesPath(String writer) {
        return "/v1/records/probes?prefix=" + writer + ".&limit=" + Scenario.MAX_PROBES;
    }

    /** Throws {@link IllegalArgumentException} at a record that the writer cannot have written. */
    Probes probesIn(JsonNode page, String writer) {
        IntStream.Builder numbers = IntStream.builder();
        for (JsonNode record : page.required("records")) {
            String id = record.required("id").asText();
            int number = Integer.parseInt(id.substring(id.indexOf('.') + 1)) - ID_BASE;
            if (value(record) != checkValue(writer, number)
                    || !record.required("conflicts").isEmpty()) {
                throw new IllegalArgumentException(writer + " never wrote " + record);
            }
            numbers.add(number);
        }
        return Probes.of(numbers.build());
    }

    List<Long> beaconsIn(JsonNode page) {
        Long[] values = new Long[beacons.size()];
        Arrays.fill(values, UNSEEN);
        for (JsonNode record : page.required("records")) {
            int index = beacons.indexOf(record.required("id").asText());
            if (index < 0) {
                throw new IllegalArgumentException("nobody wrote " + record);
            }
            values[index] = value(record);
        }
        return List.of(values);
    }

    private long checkValue(String writer, int number) {
        return new SplittableRandom(seed ^ ((long) writer.hashCode() << 32 | number)).nextInt();
    }

    private static long value(JsonNode record) {
        return record.required("body").required("value").asLong();
    }

    private static Edit put(String collection, String id, long value, Merge merge) {
        Field field = new Field("value", Long.toString(value).getBytes(UTF_8));
        return new Edit(Op.PUT, merge, new Key(collection, id), List.of(field), List.of());
    }
}
