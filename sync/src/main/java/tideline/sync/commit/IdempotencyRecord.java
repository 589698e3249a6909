package tideline.sync.commit;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.Tag;
import tideline.sync.model.WriteOutcome;

/** The tags that one request was given. Nearly always they are one run of ticks, however many they are. */
public record IdempotencyRecord(String key, long clock, List<Run> runs) {
    /** Far more than a batch has lines. */
    private static final int MOST_TAGS = 100_000;

    /** @param last inclusive */
    public record Run(long first, long last) {}

    /** For those of the requests that have a key, and were saved. */
    static List<IdempotencyRecord> allOf(List<ClientRequest> requests, List<WriteOutcome> answers) {
        List<IdempotencyRecord> made = new ArrayList<>();
        for (int i = 0; i < requests.size(); i++) {
            if (requests.get(i).key() instanceof String key && answers.get(i) instanceof WriteOutcome.Saved(var tags)) {
                made.add(of(key, tags));
            }
        }
        return made;
    }

    /** @param tags of one clock, in order, and at least one */
    public static IdempotencyRecord of(String key, List<Tag> tags) {
        List<Run> runs = new ArrayList<>(1);
        for (Tag tag : tags) {
            boolean goesOn = !runs.isEmpty() && runs.getLast().last() + 1 == tag.tick();
            runs.add(new Run(goesOn ? runs.removeLast().first() : tag.tick(), tag.tick()));
        }
        return new IdempotencyRecord(key, tags.getFirst().clock(), List.copyOf(runs));
    }

    public List<Tag> tags() {
        return runs.stream()
                .flatMapToLong(run -> LongStream.rangeClosed(run.first(), run.last()))
                .mapToObj(tick -> new Tag(clock, tick))
                .toList();
    }

    public Tag lastTag() {
        return new Tag(clock, runs.getLast().last());
    }

    public byte[] toBytes() {
        var out = new ByteWriter();
        writeTo(out);
        return out.toBytes();
    }

    /** For bytes from a peer or a backup. */
    public static IdempotencyRecord parse(byte[] bytes) {
        IdempotencyRecord idempotencyRecord = readFrom(new ByteReader(bytes));
        long tags = 0;
        for (Run run : idempotencyRecord.runs) {
            tags += run.last() - run.first() + 1;
            MalformedException.unless(run.first() <= run.last() && tags <= MOST_TAGS, "a receipt has impossible ticks");
        }
        MalformedException.unless(tags > 0, "a receipt names no write");
        return idempotencyRecord;
    }

    void writeTo(ByteWriter out) {
        out.string(key)
                .fixedLong(clock)
                .list(runs, (run, _) -> out.varLong(run.first()).varLong(run.last()));
    }

    static IdempotencyRecord readFrom(ByteReader in) {
        return new IdempotencyRecord(in.string(), in.fixedLong(), in.list(_ -> new Run(in.tick(), in.tick())));
    }
}
