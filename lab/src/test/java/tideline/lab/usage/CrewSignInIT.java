package tideline.lab.usage;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.awt.image.BufferedImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.client.Rights;
import tideline.client.Users;
import tideline.lab.demo.CrewSite;
import tideline.lab.fleet.SmallFleet;
import tideline.testkit.link.LinkProxy;

/** Crew members sign in to the crews' page on two trains, in a fleet that asks for tokens. */
class CrewSignInIT {
    private static final Rights CREW = Rights.NONE.writing("line-defects");
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @TempDir
    private static Path folder;

    @AutoClose
    private static Browser browser;

    @AutoClose
    private static SmallFleet fleet;

    @AutoClose
    private static CrewSite site;

    @BeforeAll
    static void start() throws Exception {
        browser = new Browser();
        browser.emulatePhone(320);
        site = new CrewSite();
        Path tokens = Files.writeString(folder.resolve("tokens"), "admin " + GuardedDepot.ADMIN_TOKEN);
        fleet = SmallFleet.startWithToken(
                2, GuardedDepot.ADMIN_TOKEN, "--allow-origin", site.origin(), "--tokens", tokens.toString());
        for (SmallFleet.Train train : fleet.trains()) {
            site.add(train.client().me().replica(), train.process().api().url(), train.link());
        }
    }

    @AfterEach
    void signOutEverywhere() {
        browser.run("localStorage.clear()");
    }

    @Test
    void aDefectPhotographedInATunnelReachesAnotherTrainWithWhoLoggedIt() throws Exception {
        String ann = tokenOf("ann", CREW);
        String bob = tokenOf("bob", CREW);
        LinkProxy radio = fleet.trains().getFirst().link();
        radio.cut();
        radio.reset();

        signIn("train-1", ann);
        browser.awaitText("#who", "Sign out ann");
        browser.type("#log [name=note]", "Broken fishplate");
        browser.type("#log [name=km]", "41.5");
        browser.type("#log [name=photo]", photo(1200, 900).toString());
        browser.click("#log button");
        browser.awaitText("#defects", "Show photo");
        browser.awaitText("#sync", "No signal. Carry on as usual · changes to send");

        signIn("train-2", bob);
        browser.awaitText("#note", "Nothing is open");
        radio.heal();
        browser.awaitText("#defects", "logged by ann, ");
        browser.click(".photo");
        browser.awaitNone("button.photo");
        assertEquals(1200L, browser.run("return document.querySelector('.photos img').naturalWidth"));
        assertEquals(List.of(), browser.overflowingText());

        browser.click(".defect option[value='5']");
        browser.open(site.origin() + "/train-1/");
        browser.awaitText("#defects", "logged by ann · changed by bob");
    }

    @Test
    void aRemovedUserIsSignedOut() {
        signIn("train-2", tokenOf("cat", CREW));
        browser.awaitText("#sync", "Up to date");
        fleet.depot().users().remove("cat");
        browser.awaitText("#sync", "Not signed in");
        browser.awaitNone("#log");
    }

    @Test
    void aWrongTokenOrAUserWithoutRightsIsToldSo() {
        signIn("train-2", "tlu_guess");
        browser.awaitText("#sign-in", "not valid here");
        signIn("train-2", tokenOf("dan", Rights.NONE.reading("alerts")));
        browser.awaitText("#sign-in", "dan may not see the defects");
    }

    @Test
    void signingOutForgetsTheToken() {
        signIn("train-2", tokenOf("eve", CREW));
        browser.awaitText("#who", "Sign out eve");
        browser.click("#who");
        browser.awaitText("#sync", "Not signed in");
        assertEquals(0L, browser.run("return localStorage.length"));
    }

    private static String tokenOf(String name, Rights rights) {
        fleet.depot().users().put(name, rights);
        Users.Issued issued = fleet.depot().users().issueToken(name);
        fleet.trains()
                .forEach(train ->
                        train.client().after(issued.saved().last(), PATIENCE).me());
        return issued.token();
    }

    private static void signIn(String train, String token) {
        browser.open(site.origin() + "/" + train + "/");
        browser.type("#sign-in input", token);
        browser.click("#sign-in button");
    }

    /** Noise does not compress, so it takes megabytes, as a real photo does. */
    private static Path photo(int width, int height) throws IOException {
        var image = new BufferedImage(width, height, BufferedImage.TYPE_INT_RGB);
        image.setRGB(
                0, 0, width, height, new Random(1).ints((long) width * height).toArray(), 0, width);
        Path file = folder.resolve("fishplate.png");
        ImageIO.write(image, "png", file.toFile());
        return file;
    }
}
