<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>hypercube</groupId>
    <artifactId>hypercube</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>hypercube-faults</artifactId>
  <packaging>pom</packaging>

  <properties>
    <!-- CI empties this, so that it fails where the kernel cannot count the ledger's bytes. -->
    <faults.options>--lenient</faults.options>
  </properties>

  <!-- The harness is Python, and reaches the product only through ./hypercube. This only puts it in the full suite. -->
  <profiles>
    <profile>
      <id>full</id>
      <build>
        <plugins>
          <plugin>
            <groupId>org.codehaus.mojo</groupId>
            <artifactId>exec-maven-plugin</artifactId>
            <version>3.5.0</version>
            <configuration>
              <executable>${project.basedir}/run</executable>
              <skip>${skipTests}</skip>
            </configuration>
            <executions>
              <execution>
                <id>suite</id>
                <phase>integration-test</phase>
                <goals>
                  <goal>exec</goal>
                </goals>
                <configuration>
                  <commandlineArgs>suite ${faults.options}</commandlineArgs>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
