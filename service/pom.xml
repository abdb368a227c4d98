<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>com.cireda.ledger</groupId>
    <artifactId>cireda-ledger</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>cireda-service</artifactId>
  <description>A gateway's logic: plans log entries and assembles answers</description>

  <dependencies>
    <dependency>
      <groupId>com.cireda.ledger</groupId>
      <artifactId>cireda-engine</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.cireda.ledger</groupId>
      <artifactId>cireda-testing</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>org.codehaus.mojo</groupId>
        <artifactId>build-helper-maven-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
