package hypercube.cluster.daemon;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class NameFolderStateTest {
    private static final String SOUND = "{\"active\":{\"/namenode\":\"IMAGE_AND_EDITS\"},\"failed\":{}}";
    private static final String GIVEN_UP = "{\"active\":{},\"failed\":{\"/namenode\":\"IMAGE_AND_EDITS\"}}";
    private static final long GIB = 1 << 30;

    @Test
    void aNameNodeThatHasGivenUpItsFolderIsRestartedOnceThereIsRoom() throws IOException {
        assertEquals(NameFolderState.IN_USE, NameFolderState.of(SOUND, 0, GIB));
        assertEquals(NameFolderState.NEEDS_ROOM, NameFolderState.of(GIVEN_UP, 0, 1000));
        assertEquals(NameFolderState.NEEDS_ROOM, NameFolderState.of(GIVEN_UP, GIB, GIB));
        assertEquals(NameFolderState.NEEDS_RESTART, NameFolderState.of(GIVEN_UP, GIB, 1000));
    }
}
