package hypercube.testing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.TestExecutionResult.Status;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

class KnownIssueTest {
    /** Being static and nested, these run only when they are asked for. */
    static class Marked {
        @BeforeEach
        void setUp(TestInfo test) {
            assertFalse(test.getDisplayName().equals("brokenSetUp()"), "the bug");
        }

        @Test
        @KnownIssue(name = "example", failsWith = "the bug")
        void namedAssertion() {
            assertEquals(1, 2, "here is the bug");
        }

        @Test
        @KnownIssue(name = "example", failsWith = "the bug")
        void passes() {}

        @Test
        @KnownIssue(name = "example", failsWith = "the bug")
        void otherAssertion() {
            fail("another");
        }

        @Test
        @KnownIssue(name = "example", failsWith = "")
        void unnamedAssertion() {
            fail("the bug");
        }

        @Test
        @KnownIssue(name = "example", failsWith = "the bug")
        void otherException() {
            throw new IllegalStateException("the bug");
        }

        @Test
        @KnownIssue(name = "example", failsWith = "the bug")
        void skipsItself() {
            abort("the bug");
        }

        @Test
        @KnownIssue(name = "example", failsWith = "the bug")
        void brokenSetUp() {
            fail("the bug");
        }

        @ParameterizedTest(name = "case {0}")
        @ValueSource(booleans = {false, true})
        @KnownIssue(name = "example", failsWith = "the bug")
        void cases(boolean fixed) {
            assertTrue(fixed, "the bug");
        }
    }

    @Test
    void onlyTheNamedAssertionKeepsAMarkedTestFromFailingTheBuild() {
        assertEquals(
                Map.of(
                        "namedAssertion()", Status.ABORTED,
                        "case false", Status.ABORTED,
                        "case true", Status.FAILED,
                        "passes()", Status.FAILED,
                        "otherAssertion()", Status.FAILED,
                        "unnamedAssertion()", Status.FAILED,
                        "otherException()", Status.FAILED,
                        "skipsItself()", Status.FAILED,
                        "brokenSetUp()", Status.FAILED),
                outcomesOf(Marked.class));
    }

    @Test
    void soItIsInPython() throws Exception {
        Process python = new ProcessBuilder("python3", "python/known_issue_test.py")
                .redirectErrorStream(true)
                .start();
        assertTrue(python.waitFor(1, TimeUnit.MINUTES));
        assertEquals(0, python.exitValue(), new String(python.getInputStream().readAllBytes()));
    }

    private static Map<String, Status> outcomesOf(Class<?> tests) {
        Map<String, Status> outcomes = new TreeMap<>();
        var request = LauncherDiscoveryRequestBuilder.request().selectors(selectClass(tests));
        LauncherFactory.create().execute(request.build(), new TestExecutionListener() {
            @Override
            public void executionFinished(TestIdentifier test, TestExecutionResult result) {
                if (test.isTest()) {
                    outcomes.put(test.getDisplayName(), result.getStatus());
                }
            }
        });
        return outcomes;
    }
}
