package tideline.simulator.scripted.files;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.function.Executable;
import tideline.base.disk.ReadRefusedException;
import tideline.files.content.FileId;
import tideline.files.link.FileReply;
import tideline.files.link.FileReply.Outcome;
import tideline.simulator.world.Machine;
import tideline.testkit.MemoryDisk;

/** Each fault of a disk against each part of a stored file, for each kind of copy. */
class FileDamageTest extends FileScript {
    private static final int SIZE_BYTES = 9_000;

    private enum Part {
        FIRST_CHUNK(10),
        LAST_CHUNK(SIZE_BYTES - 10),
        HASH_LIST(SIZE_BYTES + 40);

        final int offset;

        Part(int offset) {
            this.offset = offset;
        }
    }

    private enum Fault {
        FLIPPED_BIT,
        CUT_SHORT,
        BAD_SECTOR,
        ANOTHER_FILES_BYTES,
        REFUSED_BRIEFLY,
        REFUSED_FOR_LONG,
        WILL_NOT_OPEN,
        CANNOT_BE_LOOKED_FOR;

        boolean passes() {
            return compareTo(REFUSED_BRIEFLY) >= 0;
        }

        boolean sparesContents(Part part) {
            return passes() || (part == Part.HASH_LIST && compareTo(BAD_SECTOR) <= 0);
        }
    }

    private Machine holder;
    private byte[] bytes;
    private FileId file;

    @RepeatedTest(1)
    void aTrainsOnlyCopyIsServedAndDeliveredIfItsContentsSurvive() {
        sweep((fault, part) -> checkOnlyCopy(fleet.at("train-1"), fault, part));
    }

    @RepeatedTest(1)
    void aDepotsOnlyCopyIsServedAndDeliveredIfItsContentsSurviveAndIsNotCalledSentBefore() {
        sweep((fault, part) -> checkOnlyCopy(fleet.at("depot-1"), fault, part));
    }

    @RepeatedTest(1)
    void aKeptCopyIsRepairedFromAnotherDepot() {
        sweep((fault, part) -> {
            holder = fleet.at("depot-1");
            file = uploadAndSend(fleet.at("train-1"), "a", bytes);
            strike(fault, part);
            assertEquals(Outcome.HELD, keepReading(ofSeconds(5)));
            finish();
            assertEquals(2, soundCopies(file));
            assertEquals(0, holder.files().status().damagedFiles());
        });
    }

    @RepeatedTest(1)
    void aCachedCopyStillServesInATunnelIfItsContentsSurvive() {
        sweep((fault, part) -> {
            holder = fleet.at("train-1");
            file = uploadAndSend(holder, "a", bytes);
            Runnable exit = fleet.network().isolate(holder);
            strike(fault, part);
            assertEquals(fault.sparesContents(part), keepReading(ofSeconds(5)) == Outcome.HELD);
            exit.run();
            finish();
        });
    }

    @RepeatedTest(SEEDS)
    void aFileThatTheDiskOnlyRefusesIsNeverCalledGone() {
        prepare();
        holder = fleet.at("train-1");
        Runnable exit = fleet.network().isolate(holder);
        file = upload(holder, "a", bytes);
        holder.disk().refuseReadsAt(pathOf(file), Part.HASH_LIST.offset);
        holder.disk().refuseOpening(pathOf(file), new ReadRefusedException(new IOException("Input/output error")));
        keepReading(ofSeconds(10));
        exit.run();
        fleet.runFor(ofSeconds(30));
        assertEquals(Outcome.UNREACHABLE, read(holder, file, "train-1"));
        holder.disk().stopRefusingReads();
        finish();
        assertEquals(2, soundCopies(file));
    }

    @RepeatedTest(SEEDS)
    void aCopyWithABadListKeepsItsSoundChunksForAPeerThatLacksThem() {
        prepare();
        holder = fleet.at("depot-1");
        file = uploadAndSend(holder, "a", bytes);
        holder.disk().flipBit(pathOf(file), Part.HASH_LIST.offset);
        holder.disk().flipBit(pathOf(file), Part.LAST_CHUNK.offset);
        fleet.at("depot-2").disk().flipBit(pathOf(file), Part.FIRST_CHUNK.offset);
        read(fleet.at("depot-2"), file, "depot-1");
        read(holder, file, "depot-1");
        assertEquals(Outcome.HELD, keepReading(ofSeconds(5)));
    }

    private void checkOnlyCopy(Machine author, Fault fault, Part part) {
        holder = author;
        Runnable exit = fleet.network().isolate(holder);
        file = upload(holder, "a", bytes);
        strike(fault, part);
        assertEquals(fault.sparesContents(part), keepReading(ofSeconds(5)) == Outcome.HELD);
        assertFalse(isOnPeer(holder, file));
        assertFalse(holder.files().isHandedOver());
        assertEquals(fault.sparesContents(part) ? 0 : 1, holder.files().status().damagedFiles());

        exit.run();
        fleet.runFor(ofMinutes(1));
        assertEquals(fault.sparesContents(part) ? 2 : 0, soundCopies(file));
    }

    private void sweep(BiConsumer<Fault, Part> check) {
        assertAll(Stream.of(Fault.values())
                .flatMap(fault -> Stream.of(Part.values()).<Executable>map(part -> () -> {
                    startAfresh();
                    prepare();
                    assertDoesNotThrow(() -> check.accept(fault, part), fault + " at " + part);
                })));
    }

    private void prepare() {
        addDepots(2);
        fleet.addTrain("train-1", "depot-1");
        begin();
        bytes = randomBytes(SIZE_BYTES);
    }

    /** A fault that passes has done so when this returns, and a reader has met it. */
    private void strike(Fault fault, Part part) {
        MemoryDisk disk = holder.disk();
        String path = pathOf(file);
        var error = new IOException("Input/output error");
        switch (fault) {
            case FLIPPED_BIT -> disk.flipBit(path, part.offset);
            case CUT_SHORT -> disk.replace(path, Arrays.copyOf(disk.readAll(path), part.offset));
            case BAD_SECTOR -> disk.refuseReadsUntilWritten(path, part.offset);
            case ANOTHER_FILES_BYTES ->
                disk.replace(path, disk.readAll(pathOf(upload(holder, "b", randomBytes(SIZE_BYTES)))));
            case REFUSED_BRIEFLY, REFUSED_FOR_LONG -> disk.refuseReadsAt(path, part.offset);
            case WILL_NOT_OPEN -> disk.refuseOpening(path, new ReadRefusedException(error));
            case CANNOT_BE_LOOKED_FOR -> disk.refuseOpening(path, new UncheckedIOException(error));
        }
        // It forgets what it knew of the file.
        holder.restartWith(holder.settings());
        if (fault == Fault.REFUSED_BRIEFLY) {
            fleet.timeline().after(1_000, disk::stopRefusingReads);
            assertEquals(Outcome.HELD, readOnce());
            assertEquals(0, holder.files().status().damagedFiles());
        } else if (fault.passes()) {
            keepReading(ofSeconds(20));
            disk.stopRefusingReads();
        }
    }

    /** As an application does that asks again and again, which keeps the file's state in memory. Returns the last answer. */
    private Outcome keepReading(Duration time) {
        long untilMillis = fleet.nowMillis() + time.toMillis();
        while (fleet.nowMillis() < untilMillis) {
            readOnce();
            fleet.runFor(Duration.ofMillis(200));
        }
        return readOnce();
    }

    /** The list of hashes comes last, since a download does not ask for it. */
    private Outcome readOnce() {
        for (int chunk = 1; chunk <= file.lastChunk(); chunk++) {
            FileReply reply = readChunk(chunk);
            if (reply.outcome() != Outcome.HELD) {
                return reply.outcome();
            }
            int from = (int) file.offsetOf(chunk);
            assertArrayEquals(Arrays.copyOfRange(bytes, from, from + file.lengthOf(chunk)), reply.bytes());
        }
        return readChunk(FileId.HASH_LIST).outcome();
    }

    private FileReply readChunk(int chunk) {
        List<FileReply> reply = new ArrayList<>();
        holder.loop().run(() -> holder.files().fetcher().read(file, chunk, file.lastChunk(), null, reply::add));
        fleet.runUntil(() -> !reply.isEmpty());
        return reply.getFirst();
    }

    private String pathOf(FileId id) {
        return holder.disk().list().stream()
                .filter(name -> name.contains(id.hashHex()))
                .findFirst()
                .orElseThrow();
    }
}
