package io.causalkv.monitoring;

import static io.causalkv.monitoring.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.causalkv.server.config.SecurityConfig;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogType;

/** Runs the page in headless Chromium, if {@code chromium} and {@code chromedriver} are on the PATH. */
@Tag("process")
class StatusPageTest {
    @Test
    void followsAnOutageWithoutAReload(@TempDir Path directory) throws Exception {
        ChromeDriver browser = startBrowser();
        try (var cluster = new InProcessCluster(directory, 1, SecurityConfig.DEFAULT)) {
            browser.get("http://127.0.0.1:" + cluster.getObserver().httpPort() + "/");
            waitUntil("all sites are up", () -> readTexts(browser, ".site.up").size() == 4);
            assertThat(readTexts(browser, "#writable strong")).containsExactly("100%");
            waitUntil(
                    "each node has a row",
                    () -> readTexts(browser, "#node-speeds td:first-child").stream()
                            .sorted()
                            .toList()
                            .equals(List.of("a/0", "b/0", "c/0", "d/0")));

            cluster.stopNode("a", 0);
            cluster.stopNode("b", 0);
            waitUntil(
                    "the group is down",
                    () -> readTexts(browser, ".group.down h3").equals(List.of("grid0 of 2 sites up")));
            assertThat(readTexts(browser, "#problem-nodes tr")).contains("a/0unreachable", "b/0unreachable");
            assertThat(browser.manage().logs().get(LogType.BROWSER).getAll())
                    .as("script errors, and resources that failed or that the content security policy blocked")
                    .isEmpty();

            cluster.stopNode("d", 0);
            waitUntil(
                    "the page reports that it is out of date",
                    () -> !readTexts(browser, "#summary.stale").isEmpty());
        } finally {
            browser.quit();
        }
    }

    /** Reads in one script, because the page replaces its elements every second. */
    private static List<String> readTexts(ChromeDriver browser, String selector) {
        String script = "return [...document.querySelectorAll(arguments[0])].map(element => element.textContent)";
        return ((List<?>) browser.executeScript(script, selector))
                .stream().map(String::valueOf).toList();
    }

    private static ChromeDriver startBrowser() {
        Optional<File> chromium = findProgram("chromium");
        Optional<File> driver = findProgram("chromedriver");
        assumeTrue(chromium.isPresent() && driver.isPresent(), "chromium or chromedriver is not installed");
        var options = new ChromeOptions()
                .setBinary(chromium.orElseThrow())
                .addArguments(
                        "--headless",
                        "--disable-gpu",
                        "--disable-quic",
                        "--disable-background-networking",
                        "--disable-component-update");
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        var service = new ChromeDriverService.Builder().usingDriverExecutable(driver.orElseThrow());
        return new ChromeDriver(service.build(), options);
    }

    private static Optional<File> findProgram(String name) {
        return Arrays.stream(System.getenv("PATH").split(File.pathSeparator, -1))
                .map(directory -> Path.of(directory, name))
                .filter(Files::isExecutable)
                .map(Path::toFile)
                .findFirst();
    }
}
