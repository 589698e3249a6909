package tideline.server.backup;

import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.log.UnknownFormatException;
import tideline.record.range.Scope;
import tideline.sync.commit.IdempotencyRecord;

/**
 * What a backup is of.
 *
 * @param metadata the replica's metadata file, which names its fleet; or empty
 * @param map exactly the writes that its snapshot holds
 * @param hasParcels whether the outbox follows the snapshot, as it does in every new backup
 * @param revocations the lists of revoked certificates that the replica had accepted
 * @param idempotencyRecords of the latest keyed requests whose writes it holds
 * @param signedMaps a train's file of them, by which it can prove other writers' writes; or empty
 * @param featureLevel the highest that the replica knew its fleet to have reached
 * @param scope the records that its snapshot has
 * @param hasFiles whether files follow the snapshot
 * @param importNotes see {@link ImportNotes}
 */
public record BackupHeader(
        String replica,
        long takenMillis,
        byte[] metadata,
        ClockMap map,
        boolean hasParcels,
        List<byte[]> revocations,
        List<IdempotencyRecord> idempotencyRecords,
        byte[] signedMaps,
        int featureLevel,
        Scope scope,
        boolean hasFiles,
        List<ImportNotes.Note> importNotes) {
    private static final int VERSION = 3;

    /** Of the releases that had no outbox. */
    private static final int WITHOUT_PARCELS = 2;

    private static final int WITH_FILES = 4;

    /** Of a scoped replica. A release that knows no scopes must refuse it, or it would restore a part as the whole. */
    private static final int WITH_SCOPE = 5;

    byte[] toBytes() {
        ByteWriter out = new ByteWriter()
                .oneByte(!scope.isAll() ? WITH_SCOPE : hasFiles ? WITH_FILES : hasParcels ? VERSION : WITHOUT_PARCELS)
                .string(replica)
                .signedLong(takenMillis)
                .sized(metadata);
        map.writeTo(out);
        new FieldWriter(out)
                .values(1, revocations, (list, to) -> to.sized(list))
                .values(2, idempotencyRecords, (idempotencyRecord, to) -> to.sized(idempotencyRecord.toBytes()))
                .bytes(3, signedMaps)
                .number(4, featureLevel)
                .values(5, scope.isAll() ? List.<Scope>of() : List.of(scope), Scope::writeTo)
                .flag(6, hasFiles)
                .values(7, importNotes, ImportNotes.Note::writeTo);
        return out.toBytes();
    }

    static BackupHeader readFrom(ByteReader in) {
        int version = in.oneByte();
        if (version < WITHOUT_PARCELS || version > WITH_SCOPE) {
            throw new UnknownFormatException("the backup", version, WITH_SCOPE);
        }
        String replica = Clock.readWriter(in);
        long takenMillis = in.signedLong();
        byte[] metadata = in.sized();
        ClockMap map = ClockMap.readFrom(in);
        var fields = new FieldReader(in);
        return new BackupHeader(
                replica,
                takenMillis,
                metadata,
                map,
                version != WITHOUT_PARCELS,
                fields.values(1, Integer.MAX_VALUE, ByteReader::sized),
                fields.values(
                        2, Integer.MAX_VALUE, idempotencyRecord -> IdempotencyRecord.parse(idempotencyRecord.sized())),
                fields.bytes(3),
                (int) fields.numberUpTo(4, Integer.MAX_VALUE),
                fields.values(5, 1, Scope::readFrom).stream().findFirst().orElse(Scope.ALL),
                fields.flag(6),
                fields.values(7, Integer.MAX_VALUE, ImportNotes.Note::readFrom));
    }
}
