package tideline.server.api.records;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import tideline.clock.CausalContext;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.NamedValues;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.GivenUpWrites;
import tideline.server.http.Problem;

/** A removal that came before the value which it names would remove nothing, and leave no sign of that. Thread-safe. */
public record NamedWrites(BlockingReplica replica, GivenUpWrites givenUp) {
    void requireShown(List<Edit> edits) throws IOException {
        CausalContext shown = null;
        for (Edit edit : edits) {
            if (edit.replaces() instanceof NamedValues named && named.mustBeShown()) {
                shown = shown == null ? shown() : shown;
                requireGivenUp(notIn(shown, named));
            }
        }
    }

    /** Those that it replaces or resolves. */
    boolean areAllShown(Edit edit) {
        List<Tag> tags = Stream.concat(
                        edit.resolves().stream(),
                        Stream.ofNullable(edit.replaces()).flatMap(NamedValues::all))
                .toList();
        return tags.isEmpty() || tags.stream().allMatch(shown()::covers);
    }

    private CausalContext shown() {
        return new CausalContext(
                replica.storage().lineage(), replica.storage().store().applied());
    }

    private static List<Tag> notIn(CausalContext shown, NamedValues named) {
        return named.all().filter(tag -> !shown.covers(tag)).toList();
    }

    private void requireGivenUp(List<Tag> missing) throws IOException {
        if (!givenUp.among(missing).containsAll(missing)) {
            throw Problem.unavailable("Nothing was saved, because this replica has yet to show some of the writes that"
                    + " a line with 'if_shown' names. Try again, or try another replica.");
        }
    }
}
