package tideline.cli.data;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tideline.client.Saved;
import tideline.client.Tag;
import tideline.client.Tideline;
import tideline.client.Users;

/** A command that changes a user or a role. */
abstract class UsersChange extends DataCommand {
    @Parameters(index = "0", paramLabel = "NAME")
    String name = "";

    @Mixin
    private final PeerOption peer = new PeerOption();

    @Mixin
    private final PartialOption partial = new PartialOption();

    abstract Saved change(Users users) throws IOException;

    @Override
    final ExitCode run(Tideline replica) throws IOException {
        Users users = partial.applyTo(replica).users();
        return peer.outcomeOf(change(peer.timeout() instanceof Duration timeout ? users.through(timeout) : users));
    }

    final Saved printed(Saved saved) {
        printSaved(Map.of("tag", saved.last()), saved.last().text());
        return saved;
    }

    /** @param lister the command that shows what there is */
    final Saved printed(Users.Removed removed, String lister) {
        Tag tag = removed.saved().last();
        printSaved(Map.of("tag", tag, "existed", removed.existed()), tag.text());
        if (!removed.existed()) {
            System.err.println(
                    "tideline: this depot knew of no such thing; check the spelling with `tideline " + lister + "`");
        }
        return removed.saved();
    }
}
