package tideline.sync.trust;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.clock.ClockMap;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Storage;

/**
 * A train's signed maps, in the file {@code signed-maps}. Each is appended as a frame, and the file is written afresh when
 * it has grown. Damage costs the frames from there on. No depot can sign again for writes that only this train still has, so
 * the file is kept in two folders, and in backups. For one thread at a time.
 *
 * <pre>length  CRC-32C:4  whether a depot signed it:1  the map, as {@link SignedMapCoder} writes it</pre>
 */
public final class SignedMapFile {
    private static final String NAME = "signed-maps";
    private static final long MOST_APPENDED_BYTES = 256 << 10;

    private final List<Disk> folders;
    private final SignedMapCoder.Changes changes = new SignedMapCoder.Changes();
    private SignedMapCoder coder = new SignedMapCoder(ClockMap.EMPTY);

    /** How much may be appended. None at the start or after a failure, when the end of the file may be torn. */
    private long roomBytes;

    SignedMapFile(Storage storage) {
        folders = List.of(storage.outbox().folder(), storage.disk());
    }

    /** The bytes of a file with just this map. */
    static byte[] of(SignedMap signed) {
        return frameOf(signed, new SignedMapCoder(ClockMap.EMPTY), new SignedMapCoder.Changes());
    }

    /** For a backup. A map is saved before its writes, so this has the maps of any snapshot that is already open. */
    static byte[] readFrom(Disk folder) {
        return Objects.requireNonNullElse(folder.readIfAble(NAME), new byte[0]);
    }

    /** The first start makes the second copy. */
    public static void restore(Disk outboxFolder, byte[] backedUp) {
        if (backedUp.length > 0) {
            outboxFolder.replace(NAME, backedUp);
        }
    }

    /** The maps of both copies. It repairs a copy that has lost some. */
    SignedMaps load() {
        List<List<SignedMap>> copies = folders.stream().map(SignedMapFile::load).toList();
        var maps = new SignedMaps();
        copies.getFirst().forEach(maps::replaceWith);
        copies.getLast().forEach(maps::add);
        if (copies.getFirst().size() != copies.getLast().size()) {
            DiskRoom.suffices(() -> save(maps.all()));
        }
        return maps;
    }

    private static List<SignedMap> load(Disk folder) {
        List<SignedMap> found = new ArrayList<>();
        var reader = new SignedMapCoder(ClockMap.EMPTY);
        var in = new ByteReader(readFrom(folder));
        try {
            while (in.remaining() > 0) {
                found.add(ChecksummedFile.parse(in.sized(), frame -> read(frame, reader))
                        .orElseThrow(() -> new MalformedException("a damaged frame")));
            }
        } catch (MalformedException _) {
            // Later frames are coded against this one.
        }
        return found;
    }

    /** @param all the maps to keep, the newest last. All but that one have been given before. */
    void save(List<SignedMap> all) {
        long room = roomBytes;
        roomBytes = 0;
        if (room > 0) {
            byte[] frame = framesOf(List.of(all.getLast()));
            for (Disk folder : folders) {
                try (Disk.File file = folder.open(NAME)) {
                    file.write(file.size(), frame);
                    file.sync();
                }
            }
            roomBytes = room - frame.length;
        } else {
            coder = new SignedMapCoder(ClockMap.EMPTY);
            byte[] frames = framesOf(all);
            folders.forEach(folder -> folder.replace(NAME, frames));
            roomBytes = MOST_APPENDED_BYTES;
        }
    }

    private byte[] framesOf(List<SignedMap> maps) {
        var out = new ByteWriter();
        maps.forEach(signed -> out.raw(frameOf(signed, coder, changes)));
        return out.toBytes();
    }

    private static byte[] frameOf(SignedMap signed, SignedMapCoder coder, SignedMapCoder.Changes changes) {
        ByteWriter frame = new ByteWriter().bool(signed.isByDepot()).sized(coder.write(signed, changes));
        return new ByteWriter().sized(ChecksummedFile.toBytes(frame)).toBytes();
    }

    private static SignedMap read(ByteReader frame, SignedMapCoder reader) {
        boolean isByDepot = frame.bool();
        SignedMapCoder.Unverified read = reader.read(frame.sized());
        return new SignedMap(read.writes(), read.signature(), isByDepot);
    }
}
