package tideline.files.content;

import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tideline.base.disk.Disk;

/**
 * A replica's folder of files. It has a subfolder for each {@linkplain FileId#group group} that it has held a copy of, so
 * the file system is the index, and no listing is long. It blocks.
 *
 * @param top also reaches a copy, by its {@link CopyName#path}
 * @param subfolders opens one by name, and makes it durably if it is not there
 */
public record FileFolder(Disk top, Function<String, Disk> subfolders) {
    private static final Pattern GROUP = Pattern.compile("[0-9a-f]{3}(/.*)?");

    static String nameOf(int group) {
        return HexFormat.of().toHexDigits((short) group).substring(1);
    }

    /** Those that have a subfolder, in ascending order. */
    public List<Integer> groups() {
        return top.list().stream()
                .filter(GROUP.asMatchPredicate())
                .map(name -> HexFormat.fromHexDigits(name, 0, 3))
                .distinct()
                .toList();
    }

    public Disk subfolder(int group) {
        return subfolders.apply(nameOf(group));
    }

    /** In order of id. */
    public List<CopyName> copiesIn(int group) {
        return subfolder(group).list().stream()
                .map(CopyName::parse)
                .filter(Objects::nonNull)
                .filter(name -> name.id().group() == group)
                .toList();
    }

    /** It lists one group at a time. */
    public Stream<CopyName> copies() {
        return groups().stream().flatMap(group -> copiesIn(group).stream());
    }
}
