package tideline.cli.data;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tideline.client.Saved;
import tideline.client.Tideline;
import tideline.client.Users;

@Command(
        name = "role",
        description =
                "Makes, lists and removes the roles that users share. Changes go to a depot, with an admin token.",
        subcommands = {RoleCommand.Put.class, RoleCommand.Delete.class, RoleCommand.ListAll.class})
public final class RoleCommand {
    @Command(name = "put", description = "Makes a role, or replaces its ranges. Its users follow the change.")
    static final class Put extends UsersChange {
        @Mixin
        private final RangeOptions ranges = new RangeOptions();

        @Override
        Saved change(Users users) {
            return printed(users.putRole(new Users.Role(name, ranges.read(), ranges.write())));
        }
    }

    @Command(name = "delete", description = "Removes a role. Its users lose its ranges.")
    static final class Delete extends UsersChange {
        @Override
        Saved change(Users users) {
            return printed(users.removeRole(name), "role list");
        }
    }

    @Command(name = "list", description = "Lists the roles and their ranges.")
    static final class ListAll extends ReadCommand {
        @Override
        ExitCode read(Tideline replica) throws IOException {
            for (Users.Role role : replica.users().roles()) {
                print(role, role.name() + "  " + RangeOptions.inWords(role.read(), role.write()));
            }
            return ExitCode.DONE;
        }
    }
}
