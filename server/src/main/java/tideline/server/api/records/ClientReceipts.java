package tideline.server.api.records;

import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.record.Edit;
import tideline.record.Merge;
import tideline.record.Precondition;
import tideline.record.update.EditReceipt;
import tideline.server.api.call.Call;
import tideline.server.http.Problem;

/** Reads the parameters that name a {@link EditReceipt}. Each user has their own, so nobody can sign for another's edit. */
public final class ClientReceipts {
    private static final Pattern CLIENT = Pattern.compile("[\\w-]{1,64}");
    private static final Pattern RECEIPT = Pattern.compile("(" + CLIENT + "):([0-9]{1,18})");

    private ClientReceipts() {}

    static String clientOf(Call call) {
        if (!CLIENT.matcher(call.text("client")).matches()) {
            throw Problem.badRequest("Give 'client' as up to 64 letters, digits and dashes.");
        }
        return ofUser(call.text("client"), call);
    }

    public static @Nullable EditReceipt askedBy(Call call) {
        if (!call.target().query().containsKey("receipt")) {
            return null;
        }
        Matcher parts = RECEIPT.matcher(call.text("receipt"));
        if (!parts.matches()) {
            throw Problem.badRequest("Give 'receipt' as a client's id, a colon and a whole number.");
        }
        long sequence = Long.parseLong(parts.group(2));
        return new EditReceipt(ofUser(parts.group(1), call), sequence, sequence > 0);
    }

    /** The condition keeps the edit from a replica that could not read the record's receipts. */
    public static List<Edit> addedTo(List<Edit> edits, Call call) {
        if (!(askedBy(call) instanceof EditReceipt receipt)) {
            if (!call.tags("keeps").isEmpty()) {
                throw Problem.badRequest("Give 'keeps' only with 'receipt'.");
            }
            return edits;
        }
        if (edits.size() != 1
                || edits.getFirst().merge() != Merge.KEEP
                || edits.getFirst().salvaged() != null
                || edits.getFirst().precondition() instanceof Precondition.None) {
            throw Problem.badRequest("A receipt goes with just one write, which has a condition and merge=keep.");
        }
        Edit edit = edits.getFirst()
                .withOrigin(receipt.isOriginal() ? receipt.origin() : null)
                .keeping(call.tags("keeps"));
        return List.of(edit.withFields(Stream.concat(edit.fields().stream(), Stream.of(receipt.toField()))
                .toList()));
    }

    private static String ofUser(String client, Call call) {
        return Objects.requireNonNullElse(call.authorisation().caller().user(), "") + "/" + client;
    }
}
