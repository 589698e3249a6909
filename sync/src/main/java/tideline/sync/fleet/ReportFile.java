package tideline.sync.fleet;

import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.ChecksummedFile;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.wire.ReportChanges;

/** Keeps the reports across restarts. They are derived data: a depot that loses the file gets them from the others. */
final class ReportFile {
    private static final String NAME = "fleet";
    private static final int VERSION = 1;
    private static final long INTERVAL_MILLIS = 2_000;

    /** After a crash, links are taken to have ended at the last save. A depot that is logging keeps that recent. */
    private static final long REFRESH_MILLIS = 60_000;

    private record Contents(long wallMillis, List<ReportChanges> reports) {
        ByteWriter write() {
            return new ByteWriter().varLong(VERSION).signedLong(wallMillis).list(reports, ReportChanges::writeTo);
        }

        static Contents readFrom(ByteReader in) {
            MalformedException.unless(in.varLong() == VERSION, "unknown version");
            return new Contents(in.signedLong(), in.list(ReportChanges::readFrom));
        }
    }

    private final Environment env;
    private final ReportTable table;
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
        ChecksummedFile.parse(env.storage().disk().readAll(NAME), Contents::readFrom)
                .ifPresent(saved -> {
                    long downMillis = Math.max(0, env.loop().wallMillis() - saved.wallMillis());
                    saved.reports().forEach(report -> table.apply(report, env.nowMillis() - downMillis));
                });
    }

    void saveIfDue() {
        long sinceMillis = env.nowMillis() - triedMillis;
        boolean isDue = changesSaved != table.changes()
                ? sinceMillis >= INTERVAL_MILLIS
                : sinceMillis >= REFRESH_MILLIS
                        && logEndSaved != env.log().extent().end();
        if (isDue && underWay == 0) {
            save(() -> {});
        }
    }

    /** @param then runs whether or not the disk had room */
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
        Runnable write = () -> env.storage().disk().replace(NAME, ChecksummedFile.toBytes(contents.write()));
        env.loop().offload(Lane.UPKEEP, () -> DiskRoom.suffices(write), done -> {
            underWay--;
            changesSaved = done ? changes : changesSaved;
            then.run();
        });
    }
}
