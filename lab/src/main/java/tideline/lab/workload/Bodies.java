package tideline.lab.workload;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;

/** Gives actions their ids and values. Thread-safe. */
final class Bodies {
    private static final List<String> STATUSES = List.of("open", "assessed", "scheduled", "repaired", "closed");
    private static final List<String> KINDS = List.of(("rail sleeper ballast fastening weld joint switch crossing "
                    + "signal balise catenary mast bridge culvert tunnel drain fence platform cable embankment")
            .split(" ", -1));
    private static final int LARGE_BODY_BYTES = 100_000;

    private final RecordShape shape;
    private final IdSpace assets;
    private final IdSpace defects;
    private final long seed;
    private final Words words;

    Bodies(RecordShape shape, IdSpace assets, IdSpace defects, long seed) {
        this.shape = shape;
        this.assets = assets;
        this.defects = defects;
        this.seed = seed;
        this.words = new Words(new SplittableRandom(seed));
    }

    Edit edit(CrewAction action, RandomGenerator random, long wallMillis) {
        int number = action.number();
        return switch (action.kind()) {
            case READING -> assetEdit(Op.PATCH, readingId(number, wallMillis), reading(random, wallMillis));
            case PATCH_DEFECT -> defectEdit(Op.PATCH, number, List.of(status(random), severity(random)));
            case PUT_DEFECT -> defectEdit(Op.PUT, number, defect(number, random, wallMillis));
            case DELETE_DEFECT -> defectEdit(Op.DELETE, number, List.of());
            case ALERT -> alert(number, random, wallMillis);
        };
    }

    Edit asset(int number, RandomGenerator random, long wallMillis) {
        List<Field> fields = new ArrayList<>(9);
        fields.add(text("kind", KINDS.get(random.nextInt(KINDS.size()))));
        int line = shape == RecordShape.LINES ? assets.lineOf(number) : random.nextInt(Workload.LINES);
        fields.add(text("line", padded('L', line, 3)));
        fields.add(degrees("lat", 47, random));
        fields.add(degrees("lon", 6, random));
        fields.add(
                text("installed", LocalDate.ofEpochDay(random.nextInt(20_000)).toString()));
        fields.add(text("note", words.note(random)));
        fields.addAll(reading(random, wallMillis));
        return assetEdit(Op.PUT, assetId(number), fields);
    }

    String assetId(int number) {
        return id('A', assets, number);
    }

    String defectId(int number) {
        return id('D', defects, number);
    }

    private String readingId(int asset, long wallMillis) {
        return shape == RecordShape.APPEND_ONLY ? assetId(asset) + "-" + wallMillis : assetId(asset);
    }

    private Edit assetEdit(Op op, String id, List<Field> fields) {
        Merge merge = shape == RecordShape.ALL_KEEP ? Merge.KEEP : Merge.LATEST;
        return new Edit(op, merge, new Key("assets", id), fields, List.of());
    }

    private Edit defectEdit(Op op, int number, List<Field> fields) {
        return new Edit(op, Merge.KEEP, new Key("defects", defectId(number)), fields, List.of());
    }

    private List<Field> reading(RandomGenerator random, long wallMillis) {
        Field wear = number("wear_um", random.nextInt(10_000));
        Field gauge = number("gauge_um", random.nextInt(1_430_000, 1_445_001));
        Field seen = number("seen_at", wallMillis);
        return switch (shape) {
            case RAILWAY, UUID_IDS, ALL_KEEP, LOCATED_DEFECTS, LOCATED_UUIDS, APPEND_ONLY, LINES ->
                List.of(wear, gauge, seen);
            case NESTED -> List.of(Field.of("reading", nested(random, wallMillis)));
            case FLOATS -> List.of(real("wear_mm", 0, 10, random), real("gauge_mm", 1430, 1445, random), seen);
            case FREE_TEXT -> List.of(wear, gauge, seen, text("remark", words.note(random)));
            case LARGE_BODIES -> List.of(wear, gauge, seen, text("report", words.text(random, LARGE_BODY_BYTES)));
        };
    }

    private static String nested(RandomGenerator random, long wallMillis) {
        return "{\"wear_um\":{\"left\":" + random.nextInt(10_000) + ",\"right\":" + random.nextInt(10_000)
                + "},\"gauge_um\":[" + random.nextInt(1_430_000, 1_445_001) + "," + random.nextInt(1_430_000, 1_445_001)
                + "],\"seen\":{\"at\":" + wallMillis + ",\"by\":{\"sensor\":" + random.nextInt(8) + ",\"calibrated\":"
                + random.nextBoolean() + "}}}";
    }

    /** Every alert is a new record. */
    private static Edit alert(int line, RandomGenerator random, long wallMillis) {
        Key key = new Key("alerts", padded('N', line, 3) + padded('-', random.nextInt(1_000_000_000), 9));
        List<Field> fields = List.of(
                text("kind", KINDS.get(random.nextInt(KINDS.size()))),
                severity(random),
                number("raised_at", wallMillis));
        return new Edit(Op.PUT, Merge.KEEP, key, fields, List.of());
    }

    private List<Field> defect(int number, RandomGenerator random, long wallMillis) {
        int asset = shape == RecordShape.LINES
                ? assets.anyOn(defects.lineOf(number), random)
                : random.nextInt(assets.count());
        List<Field> usual = List.of(
                text("asset", assetId(asset)),
                text("kind", KINDS.get(random.nextInt(KINDS.size()))),
                severity(random),
                status(random),
                degrees("lat", 47, random),
                degrees("lon", 6, random),
                text("crew", padded('C', random.nextInt(5_000), 4)),
                text("note", words.note(random)));
        if (!shape.locatesDefects()) {
            return usual;
        }
        Stream<Field> place =
                Stream.of(number("line", random.nextInt(Workload.LINES)), number("logged_at", wallMillis));
        return Stream.concat(usual.stream(), place).toList();
    }

    private String id(char letter, IdSpace ids, int number) {
        if (shape == RecordShape.LINES) {
            int line = ids.lineOf(number);
            return padded(letter, line, 3)
                    + padded('0', number - ids.firstOn(line), 7).substring(1);
        }
        if (shape != RecordShape.UUID_IDS && shape != RecordShape.LOCATED_UUIDS) {
            return padded(letter, number, 10);
        }
        SplittableRandom bits = new SplittableRandom(seed ^ ((long) letter << 32 | number));
        return new UUID(bits.nextLong(), bits.nextLong()).toString();
    }

    private static Field status(RandomGenerator random) {
        return text("status", STATUSES.get(random.nextInt(STATUSES.size())));
    }

    private static Field severity(RandomGenerator random) {
        return number("severity", random.nextInt(1, 6));
    }

    private static Field degrees(String name, int lowest, RandomGenerator random) {
        return Field.of(name, random.nextInt(lowest, lowest + 8) + padded('.', random.nextInt(1_000_000), 6));
    }

    private static Field real(String name, double low, double high, RandomGenerator random) {
        return Field.of(name, Double.toString(random.nextDouble(low, high)));
    }

    private static Field number(String name, long value) {
        return Field.of(name, Long.toString(value));
    }

    private static Field text(String name, String value) {
        return Field.of(name, '"' + value + '"');
    }

    private static String padded(char first, int value, int digits) {
        char[] text = new char[digits + 1];
        text[0] = first;
        for (int at = digits, rest = value; at > 0; at--, rest /= 10) {
            text[at] = (char) ('0' + rest % 10);
        }
        return new String(text);
    }
}
