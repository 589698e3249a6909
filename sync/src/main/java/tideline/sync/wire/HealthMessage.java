package tideline.sync.wire;

import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.sync.model.ReplicaHealth;

/** How each replica's health reaches every depot. */
public sealed interface HealthMessage extends Message.Tagged {
    int MOST_ENTRIES = ReportChanges.MOST_SIGHTINGS;

    /** From a train to its depot. */
    record OwnHealth(ReplicaHealth health) implements HealthMessage {
        @Override
        public int kind() {
            return 1;
        }

        @Override
        public void writeTo(FieldWriter fields, ClockMap base) {
            write(health, fields);
        }
    }

    /** From a depot to a depot: the entries that have changed since the last such message on this link. */
    record HealthChanges(List<Entry> entries) implements HealthMessage {
        @Override
        public int kind() {
            return 2;
        }

        @Override
        public void writeTo(FieldWriter fields, ClockMap base) {
            fields.groups(
                    1,
                    entries,
                    (entry, inner) -> inner.string(1, entry.name())
                            .number(2, entry.heardMillis())
                            .groups(3, List.of(entry.health()), HealthMessage::write));
        }
    }

    /** @param heardMillis by the wall clock of the depot that heard it first, but always after the entry that it replaced */
    record Entry(String name, long heardMillis, ReplicaHealth health) {}

    static HealthMessage read(int kind, FieldReader fields, ClockMap base) {
        return switch (kind) {
            case 1 -> new OwnHealth(readHealth(fields));
            case 2 -> new HealthChanges(fields.groups(1, MOST_ENTRIES, HealthMessage::readEntry));
            default -> throw new MalformedException("unknown message about health");
        };
    }

    private static Entry readEntry(FieldReader fields) {
        String name = fields.string(1);
        MalformedException.unless(Clock.isWriterName(name), "illegal replica name");
        return new Entry(name, fields.number(2), fields.value(3, in -> readHealth(new FieldReader(in))));
    }

    private static void write(ReplicaHealth health, FieldWriter fields) {
        fields.number(1, health.certificateExpirySeconds() instanceof Long seconds ? seconds : 0)
                .number(2, health.diskUsableBytes())
                .number(3, health.diskTotalBytes())
                .flag(4, health.diskFull())
                .flag(5, health.damaged())
                .number(6, health.damageFoundSeconds() instanceof Long seconds ? seconds : 0);
        if (!health.scope().equals(ReplicaHealth.EVERY_RECORD)) {
            fields.value(7, out -> out.list(health.scope(), (range, to) -> to.string(range)));
        }
    }

    private static ReplicaHealth readHealth(FieldReader fields) {
        long expirySeconds = fields.number(1);
        long damageSeconds = fields.numberUpTo(6, Long.MAX_VALUE);
        return new ReplicaHealth(
                expirySeconds == 0 ? null : expirySeconds,
                fields.numberUpTo(2, Long.MAX_VALUE),
                fields.numberUpTo(3, Long.MAX_VALUE),
                fields.flag(4),
                fields.flag(5),
                damageSeconds == 0 ? null : damageSeconds,
                fields.optional(7, in -> ReplicaHealth.abridged(in.list(ByteReader::string)))
                        .orElse(ReplicaHealth.EVERY_RECORD));
    }
}
