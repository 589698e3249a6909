package tideline.files.content;

import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The name of a copy on the disk, {@code HASH-ROOT-SIZE.kind}. The names are the only record of what a replica holds. */
public record CopyName(FileId id, CopyKind kind) {
    private static final Pattern FORM = Pattern.compile("([0-9a-f]{64})-([0-9a-f]{64})-(0|[1-9][0-9]{0,9})\\."
            + Arrays.stream(CopyKind.values()).map(CopyName::suffixOf).collect(Collectors.joining("|", "(", ")")));

    /** Null if it is the name of something else. */
    public static @Nullable CopyName parse(String text) {
        Matcher name = FORM.matcher(text);
        return name.matches()
                ? new CopyName(
                        FileId.of(name.group(1), name.group(2), Long.parseLong(name.group(3))),
                        CopyKind.valueOf(name.group(4).toUpperCase(Locale.ROOT)))
                : null;
    }

    /** From the top of the {@link FileFolder}. */
    public String path() {
        return FileFolder.nameOf(id.group()) + "/" + this;
    }

    @Override
    public String toString() {
        return id.hashHex() + "-" + id.rootHex() + "-" + id.sizeBytes() + "." + suffixOf(kind);
    }

    private static String suffixOf(CopyKind kind) {
        return kind.name().toLowerCase(Locale.ROOT);
    }
}
