package tideline.server.api.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tideline.server.http.Problem.badRequest;
import static tideline.server.http.Problem.quote;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.clock.Stamps;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Precondition;
import tideline.record.Replaced;
import tideline.record.Salvaged;
import tideline.server.api.json.InputChecks;
import tideline.server.api.json.JsonInput;
import tideline.server.http.Problem;

/** Reads and checks the member {@code salvaged}, which {@code tideline salvage} gives each line that it prints. */
final class SalvagedLines {
    private static final String AS_PRINTED = "Give 'salvaged' just as 'tideline salvage' printed it.";

    private record Cell(Key key, String field) {}

    private final JsonInput json;
    private final int start;
    private final List<Replaced> replaces = new ArrayList<>();
    private final List<Tag> after = new ArrayList<>();
    private @Nullable Tag tag;
    private long stamp = -1;
    private boolean onlyRemoves;
    private boolean isSparing;

    private SalvagedLines(JsonInput json) {
        this.json = json;
        this.start = json.position();
    }

    static Salvaged read(JsonInput json) {
        return new SalvagedLines(json).read();
    }

    /** For a line that has the member. */
    static void check(Edit edit, Salvaged original) {
        boolean setsValue = edit.fields().stream().anyMatch(field -> field.json() != null);
        boolean isKeep = edit.merge() == Merge.KEEP;
        if (!edit.resolves().isEmpty()
                || !(edit.precondition() instanceof Precondition.None)
                || (isKeep && edit.op() == Op.PUT)
                || (isKeep && edit.fields().stream().anyMatch(field -> field.json() == null))
                || (setsValue && original.onlyRemoves())) {
            throw badRequest(
                    "A salvaged line does only what its original did. To do something else, make it an ordinary one.");
        }
    }

    /** For a batch in which any line has it. */
    static void checkTogether(List<Edit> edits) {
        Set<Cell> cells = new HashSet<>();
        for (Edit edit : edits) {
            if (edit.salvaged() == null) {
                throw badRequest("Nothing was saved. Send salvaged lines and others in separate batches.");
            }
            for (Field field : edit.fields()) {
                if (!cells.add(new Cell(edit.key(), field.name()))) {
                    throw badRequest("Nothing was saved, because two salvaged lines have the field %s of %s."
                                    .formatted(
                                            quote(field.name()),
                                            quote(edit.key().collection() + "/"
                                                    + edit.key().id()))
                            + " Send them in separate batches, as 'tideline import' does.");
                }
            }
        }
    }

    private Salvaged read() {
        readObject(member -> {
            switch (member) {
                case "tag" -> tag = InputChecks.tag(string());
                case "stamp" -> stamp = numberOf(string());
                case "replaces" -> readArray(() -> replaces.add(readReplaced()));
                case "after" -> readArray(() -> after.add(InputChecks.tag(string())));
                case "only_removes" -> onlyRemoves = isTrue();
                case "sparing" -> isSparing = isTrue();
                default -> throw badRequest(AS_PRINTED);
            }
        });
        if (tag == null || !Stamps.isLegal(stamp)) {
            throw badRequest(AS_PRINTED);
        }
        return new Salvaged(tag, stamp, replaces, after, onlyRemoves, isSparing);
    }

    /** One that names no fields is for all of them. */
    private Replaced readReplaced() {
        List<Tag> last = new ArrayList<>(1);
        List<Long> afterTick = new ArrayList<>(1);
        Set<String> fields = new LinkedHashSet<>();
        Set<String> members = readObject(member -> {
            switch (member) {
                case "tag" -> last.add(InputChecks.tag(string()));
                case "after_tick" -> afterTick.add(numberOf(string()));
                case "fields" -> readArray(() -> fields.add(string()));
                default -> throw badRequest(AS_PRINTED);
            }
        });
        if (last.isEmpty()
                || (members.size() > 1 && fields.isEmpty())
                || afterTick.stream()
                        .anyMatch(tick -> tick <= 0 || tick >= last.getFirst().tick())) {
            throw badRequest(AS_PRINTED);
        }
        fields.forEach(InputChecks::requireUnicode);
        return new Replaced(
                last.getFirst(), List.copyOf(fields), fields.isEmpty(), afterTick.isEmpty() ? 0 : afterTick.getFirst());
    }

    private Set<String> readObject(Consumer<String> readMember) {
        Set<String> members = new HashSet<>();
        json.require('{');
        for (boolean more = !json.take('}'); more; more = json.hasAnother('}')) {
            String member = json.word();
            json.require(':');
            if (!members.add(member)) {
                throw badRequest(AS_PRINTED);
            }
            readMember.accept(member);
        }
        return members;
    }

    private void readArray(Runnable readElement) {
        json.require('[');
        for (boolean more = !json.take(']'); more; more = json.hasAnother(']')) {
            readElement.run();
            if (json.position() - start > BodyParser.MAX_BODY_BYTES * 2) {
                throw Problem.tooLarge(AS_PRINTED);
            }
        }
    }

    private String string() {
        if (!json.isAt('"')) {
            throw badRequest(AS_PRINTED);
        }
        return json.string();
    }

    private boolean isTrue() {
        return switch (new String(json.value(), UTF_8)) {
            case "true" -> true;
            case "false" -> false;
            default -> throw badRequest(AS_PRINTED);
        };
    }

    /** It is a string, since many tools round a number of 64 bits. */
    private static long numberOf(String text) {
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException _) {
            throw badRequest(AS_PRINTED);
        }
    }
}
