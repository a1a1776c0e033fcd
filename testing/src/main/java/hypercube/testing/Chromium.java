package hypercube.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.awt.image.BufferedImage;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.imageio.ImageIO;

/** The browser on the PATH. Without one a test is skipped, except in CI, which installs it. */
public final class Chromium {
    private static final int SHADES = 40;

    private Chromium() {}

    /** The page's elements once its scripts have run without error, less the scripts. Leaves target/NAME.png. */
    public static String render(String url, String name, Path scratch) throws Exception {
        assumeTrue(System.getenv("CI") != null
                || Stream.of(System.getenv("PATH").split(File.pathSeparator))
                        .anyMatch(folder -> Files.isExecutable(Path.of(folder, "chromium"))));
        List<String> command = new ArrayList<>(List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--enable-logging=stderr",
                "--user-data-dir=" + scratch.resolve("profile"),
                "--window-size=1400,1900",
                "--screenshot=" + Path.of("target", name + ".png").toAbsolutePath(),
                "--dump-dom",
                url));
        if (System.getProperty("user.name").equals("root")) {
            command.add(1, "--no-sandbox");
        }
        Path log = scratch.resolve("chromium.log");
        Process browser =
                new ProcessBuilder(command).redirectError(log.toFile()).start();
        String elements = new String(browser.getInputStream().readAllBytes(), UTF_8);
        assertEquals(0, browser.waitFor());
        // The browser's own pages log there too, for one if it has no network.
        var messages = Files.readAllLines(log).stream()
                .filter(line -> line.contains(":CONSOLE") && !line.contains(", source: chrome://"));
        assertEquals(List.of(), messages.toList());
        return elements.replaceAll("(?s)<script.*?</script>", "");
    }

    /** How many pixels of a rendered page have nearly this colour, as those of a smoothed line do. A canvas shows in no other way. */
    public static long pixels(String name, int rgb) throws IOException {
        BufferedImage screen = ImageIO.read(new File("target", name + ".png"));
        return IntStream.of(screen.getRGB(0, 0, screen.getWidth(), screen.getHeight(), null, 0, screen.getWidth()))
                .filter(pixel -> IntStream.of(0, 8, 16)
                        .allMatch(shift -> Math.abs((pixel >> shift & 0xff) - (rgb >> shift & 0xff)) <= SHADES))
                .count();
    }
}
