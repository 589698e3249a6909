package tideline.sync.fleet;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Supplier;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.ChecksummedFile;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.wire.ReportChanges;

/** Keeps the reports across restarts. They are derived data: a depot that loses the file gets them from the others. */
final class ReportFile {
    private static final String NAME = "fleet";
    private static final int VERSION = 1;
    private static final long INTERVAL_MILLIS = 2_000;

    /** The file is rewritten whole, on the log's disk, and grows to megabytes once trains have met many depots. */
    private static final int MOST_BYTES_A_MILLI = 100;

    /** After a crash, links are taken to have ended at the last save. A depot that is logging keeps that recent. */
    private static final long REFRESH_MILLIS = 60_000;

    private record Contents(long wallMillis, List<ReportChanges> reports) {
        ByteWriter write() {
            return new ByteWriter().varLong(VERSION).signedLong(wallMillis).list(reports, ReportChanges::writeTo);
        }

        static Contents readFrom(ByteReader in) {
            MalformedException.unless(in.varLong() == VERSION, "unknown version");
            var contents = new Contents(in.signedLong(), in.list(ReportChanges::readFrom));
            // Release 0.3.0 went on to say who had told it of each retirement.
            in.skip(in.remaining());
            return contents;
        }
    }

    private final Environment env;
    private final ReportTable table;
    private long intervalMillis = INTERVAL_MILLIS;
    private long triedMillis;
    private long changesSaved = -1;
    private long logEndSaved;
    private int underWay;

    ReportFile(Environment env, ReportTable table) {

        this.env = env;
        this.table = table;
        triedMillis = env.nowMillis() - INTERVAL_MILLIS;
    }

    /** Only the wall clock can say how long the depot was down. */
    void load() {
        byte[] bytes;
        try {
            bytes = env.storage().disk().readAll(NAME);
        } catch (UncheckedIOException e) {
            env.report(new ReplicaEvent.OptionalWorkFailed("reading the view of the fleet", e));
            return;
        }
        ChecksummedFile.parse(bytes, Contents::readFrom).ifPresent(saved -> {
            long downMillis = Math.max(0, env.loop().wallMillis() - saved.wallMillis());
            saved.reports().forEach(report -> table.apply(report, env.nowMillis() - downMillis));
        });
    }

    void saveIfDue() {
        long sinceMillis = env.nowMillis() - triedMillis;
        boolean isDue = changesSaved != table.changes()
                ? sinceMillis >= intervalMillis
                : sinceMillis >= REFRESH_MILLIS
                        && logEndSaved != env.log().extent().end();
        if (isDue && underWay == 0) {
            save(() -> {});
        }
    }

    /** @param then runs whether or not it could be written */
    void save(Runnable then) {

        underWay++;
        triedMillis = env.nowMillis();
        logEndSaved = env.log().extent().end();
        long changes = table.changes();
        var contents = new Contents(
                env.loop().wallMillis(),
                table.all().stream()
                        .map(report -> report.changesAfter(0, triedMillis))
                        .toList());
        Supplier<Integer> write = () -> {
            byte[] bytes = ChecksummedFile.toBytes(contents.write());
            boolean isSaved = DiskRoom.suffices(() -> env.storage().disk().replace(NAME, bytes));
            return isSaved ? bytes.length : 0;
        };
        env.offloadOptional(Lane.UPKEEP, "saving the view of the fleet", write, written -> {
            underWay--;
            int sizeBytes = written.orElse(0);
            intervalMillis = Math.max(INTERVAL_MILLIS, sizeBytes / MOST_BYTES_A_MILLI);
            changesSaved = sizeBytes > 0 ? changes : changesSaved;
            then.run();
        });
    }
}
