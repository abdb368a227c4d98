import ca.uhn.fhir.context.FhirContext;
import ca.uhn.fhir.validation.FhirValidator;
import ca.uhn.fhir.validation.ValidationResult;
import org.hl7.fhir.common.hapi.validation.validator.FhirInstanceValidator;

/** Validates each line of the file in the first argument as FHIR R4, without a terminology server. */
void main(String[] arguments) throws IOException {
  FhirContext context = FhirContext.forR4();
  FhirValidator validator =
      context.newValidator().registerValidatorModule(new FhirInstanceValidator(context));
  for (String resource : Files.readAllLines(Path.of(arguments[0]))) {
    ValidationResult result = validator.validateWithResult(resource);
    IO.println(result.isSuccessful() ? "result: valid" : "result: invalid");
    result.getMessages().forEach(IO::println);
  }
}
