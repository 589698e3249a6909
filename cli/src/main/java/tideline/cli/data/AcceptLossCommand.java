package tideline.cli.data;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.client.Tideline;

@Command(
        name = "accept-loss",
        description = "Ends a replica's wait for writes that are gone. It deletes nothing. Needs admin access.")
public final class AcceptLossCommand extends DataCommand {
    private static final String STILL_FETCHING =
            "it is still fetching what its peers hold, or its disk is full or slow, so a restart now would bring the wait back";

    /**
     * Saves running salvage first, a gain that was not measured. Off because writes that could still be entered again
     * would be given up unread. Turn it on only if nobody wants them. See
     * journal/off-by-default.md.
     */
    @Option(
            names = "--force",
            description =
                    "Give up the intact writes in salvage/ that 'tideline salvage' has not printed, and give new tags to other writers' parked writes. It still hears from every member first.")
    private boolean force;

    /** Off because a thief's forgeries look the same as an honest train's unsigned writes. */
    @Option(
            names = "--trust",
            paramLabel = "TRAIN",
            description =
                    "Give up no writes, and only take those that this train carries without signatures. Name only a train that you know was not stolen.")
    private @Nullable String trusted;

    @Option(
            names = "--without",
            paramLabel = "MEMBER",
            split = ",",
            description =
                    "Answer without this absent member's writes until it returns. A damaged replica, and parked writes, still wait until it is heard or retired.")
    private List<String> without = new ArrayList<>();

    @Option(
            names = "--discard-salvage",
            description =
                    "Only give up the lines that 'tideline salvage' printed, or left for review, and that you have not imported.")
    private boolean discardsSalvage;

    @Override
    ExitCode run(Tideline replica) throws IOException {
        if (Stream.of(trusted != null, discardsSalvage, force || !without.isEmpty())
                        .filter(isGiven -> isGiven)
                        .count()
                > 1) {
            throw new IllegalArgumentException("--trust and --discard-salvage each go with no other option");
        }
        JsonNode answer = trusted != null
                ? replica.trust(trusted)
                : discardsSalvage ? replica.discardSalvage() : replica.acceptLoss(force, without);
        boolean isSaved = answer.path("saved").asBoolean();
        String givenUp = answer.path("given_up")
                .valueStream()
                .map(what -> (isSaved ? "gave up " : "will give up ") + what.asText() + "\n")
                .collect(joining());
        print(
                answer,
                (givenUp.isEmpty() ? "there was nothing to give up\n" : givenUp) + "the replica is "
                        + answer.path("state").asText() + "; writes that a peer does hold will still arrive");
        List<String> unheard =
                answer.path("unheard").valueStream().map(JsonNode::asText).toList();
        return isSaved
                ? ExitCode.DONE
                : fail(ExitCode.NOT_YET, unheard.isEmpty() ? STILL_FETCHING : waitingFor(unheard));
    }

    private String waitingFor(List<String> unheard) {
        String shortCut = unheard.stream().anyMatch(without::contains)
                ? "--without does not cover them, because this disk was damaged or has parked writes, which could be saved twice."
                : "Unless this disk was damaged or has parked writes, --without NAME,... does without them until they return.";
        return "it has yet to hear from these members, which may hold the missing writes: " + String.join(", ", unheard)
                + "\nIt goes on by itself once each has linked with a depot that runs this release. Revoke any that are gone"
                + " for good, and run 'tideline fleet --retire NAME' on a depot. " + shortCut;
    }
}
