package tideline.server.api.rules;

import static java.util.Objects.requireNonNull;

import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.DiskFullException;
import tideline.base.disk.FileDisk;
import tideline.clock.Tag;
import tideline.record.Field;

/**
 * The file {@code rules}, which keeps the rules that the store last had, for a store that is emptied or damaged.
 *
 * <pre>CRC-32C:4 | list of (collection | clock:8 | tick | list of (name | JSON))</pre>
 */
record RuleFile(Path folder) {
    private static final String NAME = "rules";
    private static final Logger LOG = LoggerFactory.getLogger(RuleFile.class);

    /**
     * One collection's record of rules.
     *
     * @param fields none if its rules have been turned off
     */
    record Version(String collection, Tag tag, List<Field> fields) {}

    boolean exists() {
        return !Files.notExists(folder.resolve(NAME));
    }

    /** Empty if it is missing or damaged. */
    Optional<List<Version>> read() {
        return ChecksummedFile.parse(new FileDisk(folder).readIfAble(NAME), in -> in.list(RuleFile::readVersion));
    }

    /** False if the disk would not take it. */
    boolean save(List<Version> versions) {
        try {
            new FileDisk(folder)
                    .replace(NAME, ChecksummedFile.toBytes(new ByteWriter().list(versions, RuleFile::write)));
            return true;
        } catch (DiskFullException | UncheckedIOException failure) {
            LOG.debug("the copy of the rules is not saved yet", failure);
            return false;
        }
    }

    private static void write(Version version, ByteWriter out) {
        out.string(version.collection())
                .fixedLong(version.tag().clock())
                .varLong(version.tag().tick())
                .list(version.fields(), (field, _) -> out.string(field.name()).sized(requireNonNull(field.json())));
    }

    private static Version readVersion(ByteReader in) {
        return new Version(
                in.string(), new Tag(in.fixedLong(), in.tick()), in.list(_ -> new Field(in.string(), in.sized())));
    }
}
