package hypercube.cluster.daemon;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.cluster.report.JournalNews.Loss;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AcceptedLossesTest {
    @TempDir
    Path disks;

    @Test
    void aMachineSetsItsFolderAsideOnceForEachTimeThatItWasGivenUp() throws IOException {
        AcceptedLosses survivor = journalOf("a");
        survivor.giveUp(List.of("c"), "1");
        assertFalse(keepsItsFolder("c", survivor));
        assertTrue(keepsItsFolder("c", survivor));
        survivor.giveUp(List.of("c"), "2");
        assertFalse(keepsItsFolder("c", survivor));
    }

    @Test
    void anotherKeepsItsFolderAndPassesTheLossOn() throws IOException {
        journalOf("a").giveUp(List.of("c"), "1");
        assertTrue(keepsItsFolder("b", journalOf("a")));
        assertFalse(keepsItsFolder("c", journalOf("b")));
    }

    @Test
    void aMachineThatReturnsEmptyKeepsWhatItGetsAfterwards() throws IOException {
        AcceptedLosses survivor = journalOf("a");
        survivor.giveUp(List.of("c"), "1");
        new AcceptedLosses("c", disks.resolve("c/journal")).learn(survivor.known(), null);
        assertEquals(survivor.known(), journalOf("c").known());
        assertTrue(keepsItsFolder("c", survivor));
    }

    @Test
    void aFolderThatMayBeTheLastStaysUntilAnotherLeads() throws Exception {
        List<Loss> news = List.of(new Loss("1", "c"));
        AcceptedLosses own = new AcceptedLosses("c", Files.createDirectories(disks.resolve("c/namenode")));
        assertThrows(NotReadyException.class, () -> own.learnOnceReplaceable(news, null, () -> false));
        assertTrue(Files.exists(own.folder()));
        own.learnOnceReplaceable(news, null, () -> true);
        assertFalse(Files.exists(own.folder()));
    }

    private boolean keepsItsFolder(String machine, AcceptedLosses informant) throws IOException {
        AcceptedLosses own = journalOf(machine);
        own.learn(informant.known(), null);
        return Files.exists(own.folder());
    }

    private AcceptedLosses journalOf(String machine) throws IOException {
        return new AcceptedLosses(machine, Files.createDirectories(disks.resolve(machine + "/journal")));
    }
}
