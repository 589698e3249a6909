package tideline.lab.usage;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.support.ui.WebDriverWait;
import tideline.lab.Prerequisite;

/** Headless Chromium, driven as a person would: each step waits until what it needs is on the screen. */
final class Browser implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private static final int PHONE_WIDTH = 390;

    private final ChromeDriver driver;

    Browser() {
        var options = new ChromeOptions()
                .setBinary(installed("chromium"))
                .addArguments("--headless", "--window-size=1280,900", "--disable-gpu", "--disable-quic")
                .addArguments("--disable-background-networking", "--disable-component-update", "--disable-sync");
        options.setAcceptInsecureCerts(true);
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        var service = new ChromeDriverService.Builder().usingDriverExecutable(installed("chromedriver"));
        driver = new ChromeDriver(service.build(), options);
    }

    void open(String url) {
        driver.get(url);
    }

    void emulatePhone() {
        driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", PHONE_WIDTH, "height", 844, "deviceScaleFactor", 2, "mobile", true));
    }

    /** The text of whatever reaches beyond a phone's right edge, and so is cut off or must be scrolled to. */
    Object overflowingText() {
        return run("""
                return [...document.querySelectorAll("body *")]
                  .filter((element) => element.getBoundingClientRect().right > arguments[0]).map((element) => element.textContent)
                """, PHONE_WIDTH);
    }

    void awaitText(String selector, String text) {
        patiently()
                .withMessage(() -> selector + " should show '" + text + "' in:\n"
                        + find("body").getText())
                .until(_ -> find(selector).getText().contains(text));
    }

    void awaitCount(String selector, int wanted) {
        patiently().until(_ -> count(selector) == wanted);
    }

    void click(String selector) {
        patiently().until(_ -> {
            find(selector).click();
            return true;
        });
    }

    /** Clicks twice on one spot, 200 ms apart by the page's clock however long {@code between} takes. */
    void doubleClick(String selector, Runnable between) {
        var spot = (List<?>) run("""
                const target = document.querySelector(arguments[0]);
                target.scrollIntoView({ block: "nearest" });
                const { x, y } = target.getBoundingClientRect();
                return [x + 5, y + 5];
                """, selector);
        double seconds = System.currentTimeMillis() / 1e3;
        clickAt(spot, seconds);
        between.run();
        clickAt(spot, seconds + 0.2);
    }

    private void clickAt(List<?> spot, double seconds) {
        for (String type : List.of("mousePressed", "mouseReleased")) {
            driver.executeCdpCommand(
                    "Input.dispatchMouseEvent",
                    Map.of(
                            "type",
                            type,
                            "x",
                            spot.getFirst(),
                            "y",
                            spot.getLast(),
                            "button",
                            "left",
                            "clickCount",
                            1,
                            "timestamp",
                            seconds));
        }
    }

    void type(String selector, String keys) {
        patiently().until(_ -> find(selector).isDisplayed());
        find(selector).sendKeys(keys);
    }

    int count(String selector) {
        return driver.findElements(By.cssSelector(selector)).size();
    }

    Object run(String script, Object... arguments) {
        return driver.executeScript(script, arguments);
    }

    @Override
    public void close() {
        driver.quit();
    }

    private WebElement find(String selector) {
        return driver.findElement(By.cssSelector(selector));
    }

    private WebDriverWait patiently() {
        var wait = new WebDriverWait(driver, PATIENCE, Duration.ofMillis(50));
        wait.ignoring(StaleElementReferenceException.class);
        return wait;
    }

    private static File installed(String command) {
        Optional<Path> found = Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
                .map(folder -> Path.of(folder, command))
                .filter(Files::isExecutable)
                .findFirst();
        Prerequisite.require(found.isPresent(), command + " is not installed");
        return found.orElseThrow().toFile();
    }
}
