package tideline.cli.data;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tideline.client.Edit;
import tideline.client.Tag;
import tideline.client.Upload;

/** The flags that say how a write merges, and on what condition it is saved. */
final class EditOptions {
    @Option(
            names = "--merge",
            paramLabel = "keep|latest",
            description = "Whether a concurrent value survives as a conflict, or the newest hides it. Default: keep.")
    private Edit.Merge merge = Edit.Merge.KEEP;

    @Option(names = "--resolves", paramLabel = "TAG", split = ",", description = "Conflicting values to settle.")
    private List<String> resolves = List.of();

    @Option(
            names = "--replaces",
            paramLabel = "TAG,...",
            description = "Replace only these writes' values, or none if it is empty.")
    private @Nullable String replaces;

    @Option(names = "--if-match", paramLabel = "ETAG", description = "Only if the record is as `get` showed it.")
    private @Nullable String ifMatch;

    @Option(names = "--if-none-match", description = "Only if there is no such record.")
    private boolean ifAbsent;

    Edit applyTo(Edit edit) {
        Edit merged = edit.merging(merge).resolving(tags()).replacing(replaced());
        return conditional(merged, merged::ifAbsent, merged::ifUnchanged);
    }

    Upload applyTo(Upload upload) {
        Upload merged = upload.merging(merge).resolving(tags()).replacing(replaced());
        return conditional(merged, merged::ifAbsent, merged::ifUnchanged);
    }

    private @Nullable List<Tag> replaced() {
        return replaces == null
                ? null
                : Arrays.stream(replaces.split(","))
                        .filter(tag -> !tag.isEmpty())
                        .map(Tag::new)
                        .toList();
    }

    private List<Tag> tags() {
        return resolves.stream().map(Tag::new).toList();
    }

    private <T> T conditional(T plain, Supplier<T> onlyIfAbsent, Function<String, T> onlyIfUnchanged) {
        if (ifMatch == null) {
            return ifAbsent ? onlyIfAbsent.get() : plain;
        }
        if (ifAbsent) {
            throw new IllegalArgumentException("give --if-match or --if-none-match, not both");
        }
        return onlyIfUnchanged.apply(ifMatch);
    }
}
