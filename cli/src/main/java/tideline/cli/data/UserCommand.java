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
import tideline.client.Tideline;
import tideline.client.Users;

@Command(
        name = "user",
        description = "Makes, lists and removes the fleet's users. Changes go to a depot, with an admin token.",
        subcommands = {
            UserCommand.Put.class,
            UserCommand.Token.class,
            UserCommand.Tokens.class,
            UserCommand.Revoke.class,
            UserCommand.Delete.class,
            UserCommand.ListAll.class,
            UserCommand.ShowMe.class
        })
public final class UserCommand {

    @Command(name = "put", description = "Makes a user, or replaces all of their rights. Their tokens stay.")
    static final class Put extends UsersChange {
        @Mixin
        private final RangeOptions ranges = new RangeOptions();

        @Option(
                names = "--role",
                paramLabel = "ROLE",
                description = "A role whose ranges the user has too. May be repeated.")
        private List<String> roles = List.of();

        @Option(names = "--admin", description = "May do everything, including changing users.")
        private boolean admin;

        @Option(names = "--expires-in", paramLabel = "DURATION", description = "Such as 12h or 30d. Default: never.")
        private @Nullable Duration lifetime;

        @Override
        Saved change(Users users) {
            var rights = new Rights(ranges.read(), ranges.write(), roles, admin, null);
            return printed(users.put(
                    name, lifetime == null ? rights : rights.until(Instant.now().plus(lifetime))));
        }
    }

    @Command(name = "token", description = "Prints a new token for a user. It cannot be shown again.")
    static final class Token extends UsersChange {
        @Option(
                names = "--expires-in",
                paramLabel = "DURATION",
                description = "Such as 12h or 30d. Default: with its user.")
        private @Nullable Duration lifetime;

        @Override
        Saved change(Users users) throws IOException {
            Users.Issued issued = lifetime == null
                    ? users.issueToken(name)
                    : users.issueToken(name, Instant.now().plus(lifetime));
            print(
                    Map.of(
                            "id",
                            issued.id(),
                            "token",
                            issued.token(),
                            "tag",
                            issued.saved().last()),
                    issued.token());
            System.err.println("tideline: its id, for `tideline user revoke`, is " + issued.id());
            return issued.saved();
        }
    }

    @Command(name = "tokens", description = "Lists the ids of a user's tokens.")
    static final class Tokens extends ReadCommand {
        @Parameters(index = "0", paramLabel = "NAME")
        private String name = "";

        @Override
        ExitCode read(Tideline replica) throws IOException {
            for (Users.Token token : replica.users().tokens(name)) {
                print(token, token.id() + until(token.expiresAtMillis()));
            }
            return ExitCode.DONE;
        }
    }

    @Command(name = "revoke", description = "Ends one of a user's tokens for good, as for a lost tablet.")
    static final class Revoke extends UsersChange {
        @Parameters(index = "1", paramLabel = "ID")
        private String id = "";

        @Override
        Saved change(Users users) {
            return printed(users.revokeToken(name, id), "user tokens " + name);
        }
    }

    @Command(name = "delete", description = "Removes a user, and ends all of their tokens for good.")
    static final class Delete extends UsersChange {
        @Override
        Saved change(Users users) {
            return printed(users.remove(name), "user list");
        }
    }

    @Command(name = "list", description = "Lists the users and their rights.")
    static final class ListAll extends ReadCommand {
        @Override
        ExitCode read(Tideline replica) throws IOException {
            for (Users.User user : replica.users().list()) {

                print(user, user.name() + "  " + inWords(user.rights()) + "  tokens: " + user.tokenCount());
            }
            return ExitCode.DONE;
        }
    }

    @Command(name = "me", description = "Says whose the token is, and what it allows.")
    static final class ShowMe extends ReadCommand {
        @Override
        ExitCode read(Tideline replica) throws IOException {
            Me me = replica.me();
            var rights = new Rights(me.read(), me.write(), List.of(), me.admin(), me.expiresAtMillis());
            String user = Objects.requireNonNullElse(me.user(), "(anonymous)");
            print(me, user + "  " + inWords(rights));
            return ExitCode.DONE;
        }
    }

    private static String inWords(Rights rights) {
        return (rights.admin() ? "admin" : RangeOptions.inWords(rights.read(), rights.write()))
                + (rights.roles().isEmpty() ? "" : "  roles: " + rights.roles())
                + until(rights.expiresAtMillis());
    }

    private static String until(@Nullable Long millis) {
        return millis == null ? "" : "  until " + Instant.ofEpochMilli(millis);
    }
}
