package hypercube.gateway.night;

import hypercube.gateway.CodedFailure;

/**
 * What a night asks of the client on whose machine its folder is.
 *
 * @param name a path within the folder
 */
public record FolderRequest(long number, Action action, String name, String text, byte[] bytes) {
    public enum Action {
        /** Lock the folder. */
        CLAIM,
        /** Reply with the file's text, or with none if it is absent. */
        READ,
        /** The text is a JSON array of names. Reply with an array of those that are published results. */
        FIND_RESULTS,
        /** Replace the file with the text. */
        WRITE,
        /** Publish a result. The text is its report, and the bytes are its first file. The others must be fetched. */
        PUBLISH,
        /** Publish a result again. The text is the copy's report, which names the original. */
        COPY
    }

    /** The text and the error may each be null. */
    public record Reply(long number, String text, CodedFailure error) {}
}
