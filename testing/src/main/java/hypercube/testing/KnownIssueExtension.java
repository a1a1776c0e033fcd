package hypercube.testing;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Enforces {@link KnownIssue}. It wraps only the test's own method, so a broken set-up fails as usual. */
final class KnownIssueExtension implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context) {
        expectFailure(test, call.getExecutable().getAnnotation(KnownIssue.class));
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context) {
        interceptTestMethod(test, call, context);
    }

    private static void expectFailure(Invocation<Void> test, KnownIssue issue) {
        try {
            test.proceed();
        } catch (Throwable failure) {
            if (isExpected(failure, issue)) {
                throw new TestAbortedException("Known issue " + issue.name() + ": " + failure.getMessage(), failure);
            }
            throw new AssertionError(
                    "The test of the known issue %s should fail on an assertion that says \"%s\", but it ended with %s"
                            .formatted(issue.name(), issue.failsWith(), failure),
                    failure);
        }
        throw new AssertionError("The test of the known issue %s passes. Remove its mark, and its entry in the docs."
                .formatted(issue.name()));
    }

    private static boolean isExpected(Throwable failure, KnownIssue issue) {
        return failure instanceof AssertionError
                && !issue.failsWith().isBlank()
                && String.valueOf(failure.getMessage()).contains(issue.failsWith());
    }
}
