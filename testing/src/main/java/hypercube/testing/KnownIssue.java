package hypercube.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the right behaviour, and is expected to fail because of a bug that is still open.
 *
 * <p>The test runs, and is reported as skipped if it fails on the assertion that {@link #failsWith} names. It fails the
 * build if it passes, or if it ends in any other way. Every case of a parameterised test is held to this.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownIssueExtension.class)
public @interface KnownIssue {
    /** The name of the bug's entry in the README's known issues. */
    String name();

    /** A part of the failed assertion's message, which tells it from the assertions that set the test up. */
    String failsWith();
}
