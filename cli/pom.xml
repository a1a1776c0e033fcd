<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>hypercube</groupId>
    <artifactId>hypercube</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>hypercube-cli</artifactId>
  <description>The commands, the shell and the night runner.</description>

  <dependencies>
    <dependency>
      <groupId>hypercube</groupId>
      <artifactId>hypercube-gateway</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>hypercube</groupId>
      <artifactId>hypercube-cluster</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
      <version>4.7.7</version>
    </dependency>
    <dependency>
      <groupId>org.jline</groupId>
      <artifactId>jline</artifactId>
      <version>4.6.0</version>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.5.1</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <!-- The demo's night is drawn from the reference queries. -->
    <resources>
      <resource>
        <directory>src/main/resources</directory>
      </resource>
      <resource>
        <directory>../bench/queries</directory>
        <targetPath>hypercube/cli</targetPath>
      </resource>
    </resources>
    <plugins>
      <!-- ./hypercube runs the jars in target/dist/lib. -->
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <outputDirectory>${project.build.directory}/dist/lib</outputDirectory>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <outputDirectory>${project.build.directory}/dist/lib</outputDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
