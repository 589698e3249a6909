package tideline.sync.custody;

import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.ClockMap;
import tideline.log.SalvagedLog;
import tideline.log.outbox.Outbox;
import tideline.sync.host.Storage;
import tideline.sync.metadata.MetadataFile;
import tideline.sync.metadata.ReplicaMetadata;

/**
 * What an outbox that is new, or has lost something in both copies, has yet to take over from the logs. It stays in the
 * root until the {@link OutboxWriter} has done so.
 *
 * @param safe the writes that need no parcel
 * @param shown what the replica had shown, as far as its other files say
 */
public record OutboxRebuild(ClockMap safe, ClockMap shown) {
    public static final String KEY = "rebuild";

    public static OutboxRebuild of(Storage storage, String writer) {
        ReplicaMetadata metadata = MetadataFile.load(storage.disk());
        ClockMap confirmed = metadata == null ? ClockMap.EMPTY : metadata.confirmed();
        ClockMap forgiven =
                metadata == null ? ClockMap.EMPTY : metadata.state().losses().forgiven();
        ClockMap shown = storage.salvage().stream()
                .filter(log -> !log.isAbandoned())
                .map(SalvagedLog::known)
                .reduce(confirmed, ClockMap::union)
                .notPlainlyIn(forgiven);
        // A clock whose definition has been lost may be this replica's.
        ClockMap others = shown.union(storage.log().extent().newest())
                .where(head -> storage.lineage().writerOf(head.clock()) instanceof String name && !name.equals(writer));
        return new OutboxRebuild(others.union(confirmed), shown);
    }

    /** For an outbox that lacks only its end. It has every parcel up to its shown map, and any write beyond that may need one. */
    public static OutboxRebuild ofEnd(Storage storage, String writer) {
        ClockMap safe = in(storage.outbox()) instanceof OutboxRebuild pending
                ? pending.safe
                : storage.outbox().shown();
        return new OutboxRebuild(safe, of(storage, writer).shown.union(shownIn(storage)));
    }

    /** The shown map, with whatever has yet to be joined into it. */
    public static ClockMap shownIn(Storage storage) {
        ClockMap shown = storage.outbox().shown();
        return in(storage.outbox()) instanceof OutboxRebuild rebuild ? shown.union(rebuild.shown) : shown;
    }

    static @Nullable OutboxRebuild in(Outbox outbox) {
        if (!(outbox.root().get(KEY) instanceof byte[] bytes)) {
            return null;
        }
        var in = new ByteReader(bytes);
        return new OutboxRebuild(ClockMap.readFrom(in), ClockMap.readFrom(in));
    }

    public byte[] toBytes() {
        var out = new ByteWriter();
        safe.writeTo(out);
        shown.writeTo(out);
        return out.toBytes();
    }
}
