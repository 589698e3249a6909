package tideline.cli.data;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tideline.client.Me;
import tideline.client.Rights;
import tideline.client.Saved;
import tideline.client.Tag;
import tideline.client.Tideline;
import tideline.client.Users;

@Command(
        name = "user",
        description = "Makes, lists and removes the fleet's users. Changes go to a depot, with an admin token.",
        subcommands = {
            UserCommand.Put.class,
            UserCommand.Token.class,
            UserCommand.Delete.class,
            UserCommand.ListAll.class,
            UserCommand.ShowMe.class
        })
public final class UserCommand {
    abstract static class Change extends DataCommand {
        @Parameters(index = "0", paramLabel = "NAME")
        String name = "";

        @Mixin
        private final PeerOption peer = new PeerOption();

        abstract Saved change(Users users) throws IOException;

        @Override
        final ExitCode run(Tideline replica) throws IOException {
            Users users = replica.users();
            return peer.outcomeOf(change(peer.timeout() instanceof Duration timeout ? users.through(timeout) : users));
        }
    }

    @Command(name = "put", description = "Makes a user, or replaces all of their rights. Their tokens stay.")
    static final class Put extends Change {
        @Option(
                names = "--read",
                paramLabel = "RANGE",
                description = "Such as defects, defects/D020, defects/D020..D039 or '*'. May be repeated.")
        private List<String> read = List.of();

        @Option(names = "--write", paramLabel = "RANGE", description = "The same for writing, which includes reading.")
        private List<String> write = List.of();

        @Option(names = "--admin", description = "May do everything, including changing users.")
        private boolean admin;

        @Option(names = "--expires-in", paramLabel = "DURATION", description = "Such as 12h or 30d. Default: never.")
        private @Nullable Duration lifetime;

        @Override
        Saved change(Users users) {
            var rights = new Rights(read, write, admin, null);
            Saved saved = users.put(
                    name, lifetime == null ? rights : rights.until(Instant.now().plus(lifetime)));
            printSaved(Map.of("tag", saved.last()), saved.last().text());
            return saved;
        }
    }

    @Command(name = "token", description = "Prints a new token for a user. It cannot be shown again.")
    static final class Token extends Change {
        @Override
        Saved change(Users users) throws IOException {
            Users.Issued issued = users.issueToken(name);
            print(Map.of("token", issued.token(), "tag", issued.saved().last()), issued.token());
            return issued.saved();
        }
    }

    @Command(name = "delete", description = "Removes a user, and ends all of their tokens for good.")
    static final class Delete extends Change {
        @Override
        Saved change(Users users) {
            Users.Removed removed = users.remove(name);
            Tag tag = removed.saved().last();
            printSaved(Map.of("tag", tag, "existed", removed.existed()), tag.text());
            if (!removed.existed()) {
                System.err.println(
                        "tideline: this depot knew no user " + name + "; check the name with `tideline user list`");
            }
            return removed.saved();
        }
    }

    @Command(name = "list", description = "Lists the users and their rights.")
    static final class ListAll extends ReadCommand {
        @Override
        ExitCode read(Tideline replica) throws IOException {
            for (Users.User user : replica.users().list()) {
                var rights = new Rights(user.read(), user.write(), user.admin(), user.expiresAtMillis());
                print(user, user.name() + "  " + inWords(rights) + "  tokens: " + user.tokenCount());
            }
            return ExitCode.DONE;
        }
    }

    @Command(name = "me", description = "Says whose the token is, what it allows, and the replica's state.")
    static final class ShowMe extends ReadCommand {
        @Override
        ExitCode read(Tideline replica) throws IOException {
            Me me = replica.me();
            var rights = new Rights(me.read(), me.write(), me.admin(), me.expiresAtMillis());
            String user = Objects.requireNonNullElse(me.user(), "(anonymous)");
            print(me, user + "  " + inWords(rights) + "\n" + me.replica() + " is " + me.state());
            return ExitCode.DONE;
        }
    }

    private static String inWords(Rights rights) {
        return (rights.admin() ? "admin" : "read: " + rights.read() + "  write: " + rights.write())
                + (rights.expiresAtMillis() instanceof Long millis ? "  until " + Instant.ofEpochMilli(millis) : "");
    }
}
